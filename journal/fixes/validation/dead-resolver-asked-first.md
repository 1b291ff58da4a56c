# A resolver that was known to be dead got first queries

**Found by** an independent test of the limits (model-labelled). With one of two resolvers paused, the storm mix's p99 rose from 4.9 to 8.6 s.

**Cause.** A batch of lookups chose its first resolver at random, without the results of the probes.

**Fix.** The resolvers that pass their probes come first. The others still get a query that has no answer, because a probe can be wrong.

**Test.** `TestUnresponsiveResolverIsAskedLast`.
