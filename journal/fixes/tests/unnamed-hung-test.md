# A hung test and failed benchmark runs, both without a record

**Found by** a review of the history (model-labelled). A test once hung for an hour, and cc5a10c, which added timeouts, does not name it. Some runs of `BenchmarkCommands`
[failed at their start](../../raft-write-path.md), and their errors were not kept.

**Cause.** Not known. A lack of ephemeral ports is a guess for the benchmark.

**Change.** None. Since cc5a10c a hung test fails after at most 10 minutes, with its name and stacks. Neither failure has been reproduced, so there is no test.
