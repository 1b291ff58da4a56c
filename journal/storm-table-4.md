# The full storm with room for slow hosts

## The question
[The last run](storm-table-3.md) missed the 99% through one generator, shards without a reserve, and mirrors that its recording proxy saturated. With those causes removed, does every minute that has a quorum of mirrors
keep it, for all 40 million certificates? And do the fixes since then hold at that size: the resolvers' limit, the windows' queue, the leaders' moves, the shards' memory and the uploads on a full link?

Each of these showed only at full size, or after minutes of it. The cluster has 20 shards instead of 15, and more and smaller frontends and generators, because one thread carries a machine's traffic.
