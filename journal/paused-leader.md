# A leader that is paused at every point

**Problem.** A leader may stop between any two instructions, and resume after its group has been rolled back, recovered or copied. Random seeds paused it at random times, and one test on real processes paused it once.
Neither showed that every write and signature is covered.

| Option | Outcome |
|---|---|
| More random seeds | They give no coverage that can be stated. |
| Stop real processes at each system call, with a tracer | A signature is no system call, and a case takes 15 s. |
| **Number the events of a deterministic run** | Chosen. A first run records in which events the leader writes to its disk, creates an object or signs. Each further run pauses it just before or just after one of those. |

That gave 1,127 cases for two groups and four replacements, in 240 s of CPU time. None failed. `make test` takes every ninth. On real processes, the leader is stopped while it waits for its followers, the archive, the
holders of its seal record or the mirrors, so that its last messages arrive after the rollback.

**Does it find anything?** Without the archive's check of reads, the shard's test returns a stale account. With entries applied before they are archived, the sequencer's test fails, but with
a halt or a conflict and not with a second root. That was so even with the check of reads removed too, and with a separate archive for the clone. We did not trace which of the other checks stops the signature.

**What it does not cover.** A simulated callback is atomic, and so is one call of the archive. `internal/walarchive` has its own test that pauses a caller between any two calls of the store.
