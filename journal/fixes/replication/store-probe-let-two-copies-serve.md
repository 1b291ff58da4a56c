# The probe of a bucket let two copies serve

**Found by** an independent test of operations (model-labelled), on MinIO behind a proxy that delayed PUTs by 0.6 to 1.5 s. A group and a copy of its disks started together. Shards lost acknowledged accounts, and
the sequencer signed two roots, in some runs although no request failed.

**Cause.** A process's first create also tests that the bucket honors `If-None-Match`, with two PUTs and a DELETE. The leader timed all four requests as one call. After 1.8 s both copies took the store for failed, before either had its 412.
They then suspended the archive, or went on without [the claim](simultaneous-copies-forked.md). The simulated store had no such probe.

**Fix.** The store offers the probe as steps of one request each. Before its first append or claim, the leader runs each step as a call of its own, which fails or times out like that create.

**Rejected on paper.**

- Probing beside the first create. The loser's 412 would be on time, but the winner's call would not, and an append would reach a service that may overwrite objects.
- Probing before the first listing. That delays the listing which shows a copy's later generation.
- Probing at the start of each process. A leader can be elected before that ends, so it needs the same steps.

**Cost.** A process's first leadership waits for the whole probe instead of suspending the archive: three round trips, each of up to 1.8 s.

**Tests.** `TestProbeOfTheStoreLetsOnlyOneCopyServe`, `TestProbeOfTheStoreCausesNoSuspension`, `TestHangingProbeOfTheStoreDoesNotDelayTheGroup`.

## Other requests that shared the 1.8 s
An independent test of this fix (model-labelled) found the first two on real processes. The third came from looking for the same mistake, and forked in the simulation with requests of 0.4 s.

| Cause | Fix |
|---|---|
| In a versioned bucket, the probe's deletion was a HEAD and up to two DELETEs. | It takes the version from the PUT's response, and each DELETE is a step. |
| A read of the head that the leader had given up after 1 s still counted, so the next listing or append had 0.8 s. | The first such read of a term resets the timer, unless the leader has appended. A reset after each would never suspend a store that fails both reads and writes. |
| A listing between two failed reads of an unknown head could complete the 1.8 s, before the claim. | Before the term's first append, such a listing causes a suspension only once it has taken 1.8 s itself. |

A new leader whose store fails reads, and then stops responding altogether, therefore suspends it up to 1.5 s later. `TestAbandonedReadLetsOnlyOneCopyServe` and `TestEachStepOfAProbeIsOneRequest` show them.

An append to a bucket is still one call of a PUT and a listing. If both take over 0.9 s, its writer suspends the archive without announcing that.
