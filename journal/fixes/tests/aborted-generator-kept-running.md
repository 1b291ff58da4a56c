# An aborted generator kept running

**Found by** [the full storm](../../storm-table-3.md). After `abort`, the next `run` did nothing on the generators, which cost 21 core-hours. They had to be killed, which truncated their histories.

**Cause.** A subscriber that waits for a landmark has a timer, and the generator waited for all of those, also after a signal.

**Fix.** A signal ends that wait. The script also renames a generator's report into place, because the auditor downloaded two while they were being written.

**Test.** `TestInterruptedLoadDoesNotWaitForALandmark`.
