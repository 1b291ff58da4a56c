# A nearly full disk stopped a CA that used kilobytes of it

**Found by** CI, where `TestCAKeyChangeUnderLoad`, `TestOneMirrorServesManyCAsWhileSomeMisbehave` and `TestFrozenMirrorServesItsCopyAndSignsNothing`
failed together, and the mirrors had logged nothing. The first guess, a stalled machine, was wrong: the nodes had started within 100 ms,
and a mirror's clock offset of 400 ms is only the resolution of its source. What the three tests share is a mirror of several CAs.

**Cause.** With less than a tenth of its disk free, such a mirror rejected each CA above the mean size. One of two CAs always is, however small both are,
so a change of the CA key stopped issuance with gigabytes free. CI's file system has 252 GB, of which 160 GB are reserved, so the rule applied below 25 GB.
The free space of that run was not recorded. With the tests' directories on a file system that was 90.3% full, the first two failed,
and the third failed in 8 of 9 runs, with the message that CI had shown.

**Fix.** The equal share is that of the logs' total size plus the free space. A CA that fills the disk stops as before. The mirror logs when it stops a log.

**Test.** `TestSmallLogGrowsOnADiskThatOtherFilesHaveNearlyFilled`.

**Cost.** None. The share exceeds the mean by the free space divided by the number of CAs.
