# The monitor reported an unused log as unavailable

**Found by** an independent test of the clients (model-labelled). Without mirrors, one 502 for `/2/checkpoint` gave `unavailable`, and no `recovered` followed.

**Cause.** [An earlier fix](monitor-skipped-a-later-log.md) repeats that request, but only the first response decided whether the log is unused. An unused log reported no recovery.

**Fix.** The last response decides, and "not found" ends the problem. It costs nothing.

**Test.** `TestFailedRequestForAnUnusedLogIsRepeatedAndItsProblemEnds`.
