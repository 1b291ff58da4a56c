# Where the storm's time goes, after the shards' collapse was fixed

## The question
With [the shards' windows](shard-window.md), generators that have twice the cores they use, and resolvers on machines of their own: where does the time of 40 million renewals at 50,000/s go,
and which share is the largest? The [last run](renewal-storm.md#the-run-on-380-cores) could not separate its five causes.

One machine cannot tell. It carries a tenth of the rate, its packets are nearly free, and it has neither 600 connections between frontends and shards nor hosts of unequal speed.
The smallest cluster that answers the question has the servers of the last run, so that the two can be compared. Each machine exists only while it is needed.
