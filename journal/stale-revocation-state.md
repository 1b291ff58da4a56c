# Answers from stale revocation state

Independent tests of revocation, of the clients and of recorded histories (model-labelled) found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A reader 60 ms away published 0 of 180 revocations. | It fetched 16 CRLs in turn, and the leader served only the newest set. | Parallel fetches; the leader keeps a set while it is being fetched. | `TestSupersededCRLsCanStillBeCopied` |
| A blocked key took over its account at a restarted frontend. | An empty list counted as "not blocked". | 503 until the list is loaded. Key changes, deactivations and revocations read it linearizably. | `TestFrontendWithoutBlockedKeysRejectsSignedRequests`, `TestDeactivationReadsBlockedKeysLinearizably`, `TestRevocationByAnAccountReadsBlockedKeysLinearizably` |
| A reader that was cut off hid revocations and blocked keys. | A stale answer was a success, so the frontend stayed with it. | Readers and frontends bound the age of their copies. | `TestStaleReaderServesOnlyRevocationsAndSignedData`, `TestFrontendWithStaleBlockedKeysRejectsChanges` |
| A restarted reader was ready without CRLs. | They were only in memory. | The file `crls`. A reader without any is not ready. | `TestRestartedReaderHasCRLsWhenItIsReady`, `TestReaderWithoutCRLsIsNotReady` |
| With that fix, a restarted reader briefly served its outdated CRLs (found by reading). | It loaded the file whatever the leader announced. | It loads only the announced set, or any if there is none. | `TestRestartedReaderDoesNotServeItsOutdatedCRLs` |
| A deposed leader said "not in the log". | It read its own state. | A linearizable read comes first. | `TestLeaderWithoutQuorumRejectsNoRevocation` |
| A slow `mtca snapshot` overwrote a newer file. | No lock | It locks the file, and fails if another run replaced it. | `TestSnapshotRunKeepsTheFileOfAnOverlappingRun` |
| A moved renewal window began after the expiry. | No comparison with the validity | The period is cut. | `TestMovedRenewalWindowEndsBeforeTheExpiry` |
| Renewal information failed as soon as the sequencer had no leader. | The frontend ignored the reader's location. | It asks the sequencer only if the reader has none. | `TestIssuanceLookupNeedsNoSequencer` |

## Cost
From 10 s into an outage of the sequencer, renewal information of unrevoked certificates gets 503: a reader cannot tell that outage
from its own partition. From 20 s, so do new accounts and orders. Key changes and deactivations need the sequencer's leader. A
revocation takes one more round trip among the replicas, and a reader writes each set of CRLs to disk.

## What the age limits leave
Within the limits an answer can still be stale. In a recorded history with 61 faults, an isolated frontend let a blocked key read its account 4 times
in 1,666, and 3 of 1,278 renewal windows ignored a revocation from about 4 s before. Closing that gap needs either the leader for each request, which ends
renewal information in every election, or a revocation that waits out the lease of each silent reader and frontend. Neither was built.

For blocked keys, each way to close it gives up another promise; [blocked-account-key.md](fixes/revocation/blocked-account-key.md) later closed it for issuance. A frontend that is cut off sees the same as in an outage of the sequencer.

| Option, on paper | What it ends |
|---|---|
| Every request asks the sequencer | Downloads during its outage, and orders during its elections |
| The revocation waits out the frontends' leases | The same downloads once the lease ends, and with a lease of 20 s the response within 6 s |
| The revocation also writes the block to the shards of the key and of its account | The acknowledgment of a key compromise while a shard is down. If it skips a silent shard, the gap stays. |

I built the first option. It closed the gap in that test, but with the sequencers stopped, 354 of 360 downloads got 503 instead of none, so it was not kept. No other rule at the frontend does better:
if it is cut off from the sequencer and the current readers, it receives the same messages whether the sequencer is down or has just blocked the key, and the promised answers are 200 and 401.

The gap concerns only a certificate's key that later became an account's key, since no account's key is certified. The sequencer itself refuses a certificate for a blocked key.
