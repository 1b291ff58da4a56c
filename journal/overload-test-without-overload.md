# An overload test that saw no refusal

**Found by** a run of the suite on a busy machine: `TestOverloadScenarios/overload-delayed-mirror` reported "0 orders were refused".

**Cause.** The run's report was not kept, and the failure was not reproduced. The code allows two causes. The load is a multiple of a capacity that is measured over 4 s, so a
stall of the machine then leaves no overload. And the orders of the warm-up, which are not counted, can hold `--max-in-flight` for all of the measured 5 s.

**Fix.** The short versions base their load on at least 1,000/s, and a refusal during the warm-up counts. The test passed 3 runs on 2 cores and 7 on 12.
