# No node started under a data limit of 1.5 GB

**Found by** the script of an earlier bug, whose setup failed. It starts mirrors with `prlimit --data=1500000000`, as the third release allows.

**Cause.** A node asks for huge pages by allocating and freeing one object of that size. A change for the frontends' memory had raised it from 1 to 2 GiB for every role, and the runtime ends the process if a mapping fails.

**Fix.** The size is 1 GiB again. The larger one had no measured gain. A lower data limit still ends the process, as it did in the third release.

**Test.** `TestAdviseHeapFitsADataLimitOfTheThirdRelease`.
