# An overload test that saw no refusal

**Found by** a run of the suite on a busy machine: `TestOverloadScenarios/overload-delayed-mirror` reported "0 orders were refused".

**Cause.** The run's report was not kept, and the failure was not reproduced. The code allows two causes. The load is a multiple of a capacity that is measured over 4 s, so a
stall of the machine then leaves no overload. And the orders of the warm-up, which are not counted, can hold `--max-in-flight` for all of the measured 5 s.

**Fix.** The short versions base their load on at least 1,000/s, and the test has no warm-up, so every order counts. The first fix accepted a refusal during the warm-up
instead. An independent reading (model-labelled) found that `Retry-After` could then be checked on none.

Two copies of the test on 2 cores of a busy machine showed another failure in 8 of 12 scenarios: no certificate within the 4 s, and so a capacity of 0. With `--correctness-only` the measurement now
goes on until it has one. 11 of 12 then passed, with at least 36 refusals. In the last the whole cluster got a tenth of a core, and issued nothing.

## With other processes on the server's CPU
The scenario `flood` saw no refusal in two more runs, both beside other heavy work. Orders timed out instead, and in one run connections were reset. Busy processes on the server's CPU reproduce the timeouts; one run each:

| Busy processes | Refused orders on 49d6e963 | On 9e8ced85 | Timeouts there |
|---|---|---|---|
| 0 | Not run | 4,065 | 0 |
| 2 | **0** | **0** | 3,331 |
| 5 | 78 | 165 | 5,025 |
| 10 | 152 | 49 | 5,539 |

So the later fixes did not cause it. With a third of one CPU for a whole cluster, the generator's 4,000 orders are all admitted, and then time out. That is the product's weakness in
[a severe CPU shortage](../../severe-cpu-shortage.md), but why admission does not react was not examined. The test is unchanged, and needs that CPU for itself.
