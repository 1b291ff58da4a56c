# The retry of a key change was refused

**Found by** an independent test of [the copy of the accounts](../recovery/shard-rollback-lost-accounts.md) (model-labelled). A key change got 503 and took effect. Its retry got 400, because the old key
had signed it, or 409 if the first request committed meanwhile. A client that then discarded its new key lost the account.

**Cause.** Any request can time out after its commit, and this one could not be repeated. [Two copies in sequence](key-change-lost-its-claim.md) made the timeout common between distant nodes.
A retry also superseded the claim of its own first attempt, so it was slower than that attempt.

**Fix.**
- The ID of a key change's update is a hash of the account's version and both keys. A request with valid signatures of both keys gets 200 if that ID is the account's latest. It reads the
  account as any request does, so only once the change is copied and the leases have ended. After a later update it gets 400, because an inner JWS has no nonce and can be replayed.
- A retry uses the claim of the earlier attempt. A request that has just made its claim, and has less time left than the leases take, gets 503 before the update.
- The check of blocked keys overlaps the read of the claim, and an account that was read for the authentication is not read again.

A deactivation stays as it was. RFC 8555, Section 7.3.6, requires 401 for its retry, which tells the outcome, and the client has no key to lose.

| 20 key changes, two shards | 503 before | Retries with 200 | 503 now | Retries with 200 |
|---|---|---|---|---|
| Round trip of 240 ms | 7 | 0 | 0 | |
| 1.3 s for each fsync of the sequencer | 11 | 0 | 6, of which 3 took effect | 6 |

**Rejected.**
- Recognizing the retry by the claim on the new key: the claim does not name the old key, so any key could sign the outer JWS.
- Refusing every update that lacks the time for the leases: on a slow enough link no attempt would ever commit.
- Several batches of copies in flight. Not built: the shard takes a reordered batch for a lost history, and a slower disk would still cause the 503.

**Cost.** A replica of the first release drops the update IDs, so the retry of a key change that one has applied can still get 400. The first attempt on a slow disk still gets 503.

**Tests.** `TestRetryOfACommittedKeyChangeSucceeds`, `TestRetryOfAKeyChangeThatCommitsMeanwhileSucceeds`, `TestKeyChangeAfterASlowClaimTakesEffectOnlyWithItsRetry`,
`TestRetryOfACommittedDeactivationLearnsTheOutcome`.

An independent test of that fix (model-labelled) found that a look-up of the new key between the retries superseded the claim, so that every attempt stopped after its own.
Only an account's first claim on a key stops now (`TestSlowKeyChangeSucceedsAfterALookUpOfItsNewKey`).
