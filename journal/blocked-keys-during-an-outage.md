# Blocked keys during an outage of the sequencer

**Problem.** To [keep orders going](work-during-an-outage.md) without the sequencer, newAccount and the steps of an order accepted a list of blocked keys that was 90 s old instead of 20 s,
and the test's limit was raised with it. A frontend that was cut off then let a blocked key create orders and deactivate authorizations for 70 s longer than the second release promised.
An independent review (model-labelled) reported it.

Two outages must cause no refusal. Without a quorum of mirrors the sequencer still confirms the readers' lists, so that one never needed the change. In a pause of all sequencers for 15 s, the list's age is
the pause, plus 1 to 4 s since the last confirmation, plus the election. That is around the limit.

| Option, on paper | Result |
|---|---|
| The shard that performs the step checks its own copy | The same gap, if a partition leaves the shard on the frontend's side. |
| Frontends take the freshness from the mirrors or from each other | Neither knows of a block that the sequencer has just committed. |
| A majority of the sequencer's replicas confirms that it has no leader | Covers a lost quorum, but no replica responds during a pause. |
| The block is acknowledged only once every shard has it | Allows any outage of the sequencer, but one dead shard then stops the report of a key compromise. |
| Confirm the list more often | Gains at most 3 s, and costs linearizable reads at all times. |
| **Keep 20 s, and let a request wait for the next confirmation** | Chosen. No response uses an older list, and an outage may be 4 s longer before the first 503. |

The wait applies only while the list is 20 to 24 s old, so a long outage still gets cheap, immediate refusals. It precedes the account's lookup, whose lease of 2 s it could outlast.

Beyond that, no design keeps both promises unless a block waits for the shards: a frontend and a shard that are cut off together [receive the same messages](fixes/revocation/blocked-account-key.md) as in an outage of the sequencer.
So orders continue for 75 s without mirrors, but only for about 20 s without the sequencer.

**Tests.** `TestOutdatedBlockedKeysAllowOnlyFinalizedOrders` has its original 20 s again. `TestOrderWaitsForTheConfirmationOfBlockedKeysAfterAnOutage`, `TestKeyThatIsBlockedWhileItsRequestWaitsIsRejected`.
