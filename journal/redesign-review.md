# Review of the write buffer, pipelined rounds and renewal summaries

**Problem.** These redesigns, with the archive's segments, backlogs and the socket loop, replaced code behind most of the [guarantees](../docs/concepts/guarantees.md). Their own tests are short,
and at a test's load a shard never flushes its buffer, and no index closes a generation.

**Method** (a model-labelled review, by a model that wrote none of them). It read each change, and confirmed a suspicion by running it. It also recorded every request and response of mixed ACME clients while
nodes failed, checked that record against the guarantees, and then compared the replicas of each shard key by key. Those builds had tiny buffers, caches, partitions and segments, so that each
boundary was crossed every few seconds. That recorder is not in the repository.

| Fault | Found by | Test |
|---|---|---|
| A renewal window that was revoked in parts counted one replacement for each part. | Reading | `TestCertificateFromBeforeTheWindowIsNoReplacement` |
| After a collision, a lookup in a shard's index depended on the order of its candidates, so replicas could diverge. | Reading | `TestFalseMatchOfAnEarlierGenerationHidesNoRecord` |
| With two shards down in turn, newOrder took 6.7 s, because two waits ignored the request's deadline. | 4 of 124,043 recorded requests | `TestSearchForAPrecedentEndsWithTheRequest`, `TestEventBehindASlowCallEndsAtItsDeadline` |
| A restarted mirror that its peers had confirmed ignored a reload with the CA's corrected URL, and cosigned nothing. | Reading | `TestReloadCorrectsTheSourceOfALogThatItsPeersHaveConfirmed` |

All four are fixed. The runs below, one each on 3 cores of a busy machine, found no lost data, fork or wrong answer. In the recorded ones an order on another shard did not reuse an authorization, as documented.

| Run | Size | Faults |
|---|---|---|
| Recorded: 72de1a0 upgraded under load, with SIGKILL during the first starts | 107,131, 181,313 and 236,743 requests | 21; 58 and 69 with two at once |
| Recorded: two faults at once, and a move to the next log | 145,006 and 199,499 requests | 64 and 63 |
| `mtca-sim chaos --storm-mix` with power losses, full disks and flipped bits | 9,249 certificates | 13 |
| The same on 200,000 certificates that the second release wrote, all renewals, with distant mirrors, across a segment boundary | 70,948 certificates | 17 |
| `mirror-backlog` and `sequencer-backlog`, for correctness only | 6,707 and 5,162 certificates | 2 each |
| Simulation seeds that no test uses: plain, with losses, with an archive | 500, 464 and 500 | |

The checker raised five false alarms, and was wrong or stricter than the manual in each. It took an invalid order's stored `badCSR` for a ready order, and allowed an isolated frontend 1.5 s instead of 20 s
to learn of a blocked key. Three orders failed rightly, because their account was deactivated, or their key became an account's, during the finalization.

**Replicas need not be equal byte for byte after the upgrade.** One that had flushed a command keeps the old encoding of its records, and one that replays it writes the new one, with zero fields appended.
The sampled records differed only in that and in the text of one error, apart from list keys that the tiny partitions had moved.

**Replaced tests.** All are as strict as before, with three exceptions that follow from decisions:

- A frontend that is cut off accepts a blocked account key for 90 s instead of 20 s, in newAccount and the steps of an order. No certificate results.
- `shard-outage` no longer counts a renewal whose replaced certificate is on the dead shard.
- Six known issues on time and overload lost their tests on a model. The scenarios that replace them need a quiet machine, so CI notices neither a fix nor a regression of those issues.

**Not covered:** more than 500 orders/s or one machine, and so the speed targets; entries that pass their deadline, except in the simulation; PKCS #11.
