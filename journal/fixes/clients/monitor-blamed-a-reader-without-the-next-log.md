# A lagging reader made the monitor report the next log as unavailable

**Found by** an independent test of the clients (model-labelled), in 11 of 24 audits through a load balancer with one reader that had missed `next-log`.

**Cause.** After a 404 for a checkpoint, the monitor asked for that log's landmarks to rule out a wrong URL. Such a reader has neither.

**Fix.** Only the first log needs that check. A later one that the CA does not serve counts as lag. A CA that withholds it is therefore reported only after `--max-lag`.

**Test.** `TestReaderWithoutALaterLogCountsAsLagging`.
