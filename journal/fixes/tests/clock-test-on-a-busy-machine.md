# The test of wrong clocks failed on a busy machine

**Found by** a test run on a busy machine: `TestNodeWithAWrongClockRejectsOnlyWhatDependsOnTheTime` got 503 at a registration. Of 5 copies on 2 cores, one repeated that, and one got 503 for a look-up after the clock's repair.

**Cause.** The fault tests' subscriber began to retry only after its registration. A diagnostic build showed two refusals under contention: the frontend's overload, and a shard without a leader at the response timeout.
The look-up's 503 did not recur in that build; overload is the presumed cause.

**Fix.** The registration and the look-up after the repair are repeated at most 4 times, and only after the refusal for overload. A refusal must name the clock, and a failure shows the response's body.
An independent reading (model-labelled) found that the first fix tolerated too much: every error of a registration, and overload for 90 s.

**Cost.** None in the product. With 7 to 11 clusters on 2 cores, the test still exceeds the timeouts of the start or of the final reading of orders.
In one slow start, a stack dump showed a node zeroing the 1 GiB allocation of `tuning.AdviseHeap`, [a bug of its own](../operation/start-zeroed-a-gibibyte.md).
