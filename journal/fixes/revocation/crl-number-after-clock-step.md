# After a clock step and a restore, revocations reached no CRL or snapshot

**Found by** an independent test of the clients (model-labelled). The sequencer's clock was 2 days ahead for 3 s, and the group was later
restored from an earlier backup. Revocations were acknowledged, but the readers kept their last CRLs and list.

**Cause.** A number was the larger of the previous one and the time in milliseconds. The step moved it ahead of the clock, and the restore
moved it back. Readers and clients accept only higher numbers.

**Fix.** One wrong clock no longer stamps anything ([clocks.md](../../clocks.md)). For clocks that were all wrong alike, each reader reports its
highest number to a new leader, which continues above it, also if the reader answers late. A fixed margin of 30 s after a restore, which an
unreleased branch had, covers no larger step.

If every reader has lost its disk too, nothing in the cluster knows the number.

**Test.** `TestCRLNumbersIncreaseAcrossAClockStepAndARestore`.
