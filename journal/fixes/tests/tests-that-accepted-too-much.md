# Tests that accepted too much

A review of the tests (model-labelled) found four ways in which a regression could pass.

| Gap | Options | Result |
|---|---|---|
| An expected failure matched a substring, so 0% of orders on time passed like 98%. | An exact string; a pattern with ranges | The overload model's results vary between runs, such as 0.897 to 0.914 in eight, so exact strings would be flaky. `ExpectFailure` matches the whole error with a pattern, and bounds each captured number on both sides. |
| CI did not run the mutations, so a refactoring could silently invalidate one. | Run them all; only match the patterns; also type-check | Each takes a compilation and a test run, about 8 s for a short test. A match alone misses a renamed variable in the replacement. `go/types` with the build cache's export data checks all of them in about 5 s. |
| Fault scenarios ran at 50 orders/s, where a fault finds no queue. | A fixed high rate; a share of the measured capacity; a rate for each core | A measurement needs a further run. At 150 orders/s for each core, 3 cores issued all 12,133 orders. With a third of that CPU, half of the orders timed out and the correctness checks still passed, so the test does not depend on speed. |
| Two tests compared real durations with a timeout. | A wider margin; virtual time; no timeout | The revocation list's test excused any failure on a slow machine, and now runs in the simulator. The HTTP/2 test needs real sockets, so it disables the timeout that it had to rule out. |

To find more of the last kind, the package tests, except those of the simulator and the overload model, ran once on 3 cores beside 6 busy loops. None failed.
One end-to-end test still has a limit of 10 s, `TestRepeatedInvalidOrdersDoNotDelayOthers`, because that limit is the promise that it checks.
