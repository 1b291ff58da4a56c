# Two tests compared checkpoints while the log grew

**Found by** a run of the suite with 9 clusters on 6 cores. In `TestRoutineChangesUnderLoad`, two readers never served the same checkpoint for 90 s.

**Cause.** That test and `TestPausedNamesUnderLoad` have two loads, and called `WaitUntilLogged` after stopping only one. It reads 7 copies of the log in turn,
so it passed only when all reads fell between two rounds. Each failed attempt made the log longer and the next attempt slower.

**Fix.** Both stop the second load first. They check the same as before.
