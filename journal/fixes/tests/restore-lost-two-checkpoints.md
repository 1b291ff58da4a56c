# A test expected a restore to lose only one checkpoint

**Found by** a run of the suite with 8 clusters on 6 cores. `TestIncidentEveryCANodeRestoredDuringARound` reported checkpoints of the sizes 374 and 416 beyond a final log of 350.

**Cause.** The test excused the uploads of the last seal, whose entries no mirror had. But the sequencer seals the next round during a slow upload, so two can be open when the mirrors die.
On starved cores that happened in 10 of 11 runs. A twelfth waited in vain until a mirror had the last seal: one that has the earlier seal responds with 409, and the test drops its responses.

**Fix.** The test waits until a mirror has any seal that is not certified. It excuses each checkpoint beyond the size at which `recover` has closed the log, if it was sent before the restore and is the only root of its size.
A cosignature of such a checkpoint still fails the test.
