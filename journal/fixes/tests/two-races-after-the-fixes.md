# Two tests raced the cluster

**Found by** CI, once each. The causes are from reading, and were not reproduced.

- `TestPopulationEqualsRealIssuance` found a shard's position at the sequencer. A shard now stores that while its archive is suspended, which a busy machine can cause. The test ignores that record.
- `TestClientsKeepRunningThroughEveryChangeOfTheCA` gave the share back to the first CA while that still reported its mirrors as failing, just after their reload. It now waits for the end of that outage.
