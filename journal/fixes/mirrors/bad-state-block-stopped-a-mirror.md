# A bad block of the state file stopped a mirror

**Found by** an independent test of lost and damaged files (model-labelled). With one block of `state` that failed reads and writes, a mirror never
cosigned again, even after a restart.

**Cause.** Each retry wrote the same block. Only a start replaced the file, and only if a read failed, which the page cache can prevent.

**Fix.** After a write that fails with EIO, the mirror replaces the file by a copy.

**Cost.** A copy of 32 KiB for each such failure.

**Test.** `TestRunningMirrorReplacesAStateFileWithAnUnwritableBlock`.
