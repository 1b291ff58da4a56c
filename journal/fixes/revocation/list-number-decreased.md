# The number of the revocation list decreases

**Found by** an audit of the limits in this journal (model-labelled), in [the fix for clock steps](crl-number-after-clock-step.md). Reproduced with replicas, readers and mirrors in one process.

**Symptom.** All clocks were 2 days ahead for one revocation. The sequencer and the readers then returned to earlier disks, and the next list had a lower number. A client with the
higher one refuses such lists, and so learns no revocation for 2 days.

**Cause.** Only the sequencer and the readers store the number, and its lower bound is the time.

**Not tried.** A copy on the mirrors needs a new message. Clients that accept a lower number would also accept a replayed list.

**Test.** `TestKnownIssueListNumberDecreasesAfterAClockStepAndTheLossOfAllCopies`.

**Later.** The [WAL archive](../../recovery-without-merging.md) closed this. `TestArchiveKeepsTheListNumberAfterAClockStep` shows it.
