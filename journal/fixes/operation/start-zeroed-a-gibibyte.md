# A starting node sometimes zeroed 1 GiB

**Found by** a stack dump of a slow start on starved cores, once in about 160 cluster starts. Under a memory limit, the kernel would have killed that node.

**Cause.** `tuning.AdviseHeap` allocates 1 GiB only to learn its addresses. The runtime leaves new pages untouched, but zeroes all of an object if one of its
pages was used before. That happens once a collection has freed the end of the heap.

**Fix.** The allocation comes from `strings.Builder.Grow`, which never zeroes. Releasing the free pages first would leave a race with other goroutines, and
deleting the advice would cost about 6% of a frontend's CPU time.

**Cost.** None measured. The fix depends on Go's implementation, which the test checks.

**Test.** `TestAdviceAndBallastTouchNoMemoryAfterACollection`. With one attempt instead of ten it missed the bug in 5 of 20 runs.

**The same mistake** was in the collector's ballast, which came from `make`. It showed as two equal frontends whose resident memory differed by exactly `gc_headroom_mib`.
Both blocks now come from `tuning.NewBallast`.
