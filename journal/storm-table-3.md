# The full storm on 297 cores

## The question
Does the system that served [a fifth of the storm](storm-table-2.md) serve all of it on at most 300 server cores, with 99% within 10 s in each minute that has a quorum of mirrors? If not, which role gives way first?

The smaller run could not tell, for three reasons. A frontend now calls 15 shards instead of 3, so its frames are emptier. The log, its readers and its mirrors get five times the rate. And shards write snapshots
and fill their memory only in a run of 13 minutes. The smallest cluster that answers the question has the target's 300 cores, and each machine exists only while it is needed.
