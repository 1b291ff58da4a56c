# One start on empty disks outranked the real data

**Found by** an independent test of the operator's tools (model-labelled). After such a start, `recover` discarded a backup, a returning archive was replaced, and intact disks were set aside.

**Cause.** The empty group wrote a history and a generation with the highest terms, before its check failed.

**Fix.** An unchecked history starts no generation, and gives way to a disk or an archive with entries that it is missing; see [the design](../../unchecked-histories.md).

**Cost.** A new group acknowledges its first commands a few milliseconds before its archive is complete. Each check flushes the state once.

**Side effect.** That flush exposed a stale status: a sequencer follower reported the checked state that it had loaded as ready, for one tick after it had joined a later
history. The status now needs the current term (`TestBackupWithALostMoveLosesNoRevocation`).

**Changed tests.** A halted simulated group now gives way to a returning disk, so the simulated operator follows its advice once more. The tests of a paused leader copied
the disks when the archive became complete, which is now so soon after the first account that a follower could be missing it. They wait for the followers.

**Test.** `runStartWithoutData` in `TestArchiveSeeds`.
