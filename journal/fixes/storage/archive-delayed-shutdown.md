# Reads of the archive delayed a shutdown

**Found by** an independent test of the core (model-labelled). With pruning and a bucket that took 50 ms per request, nodes were still running 15 s after SIGTERM.

**Cause.** Pruning reads a whole segment in 512 range requests, and a read of the archive had no context.

**Fix.** A stopping node cancels all reads of its bucket. A check of the context between bundles would still have waited 10 s for a silent one. This has no cost.

**Test.** `TestCanceledReadEndsWithoutReportingCorruption`.
