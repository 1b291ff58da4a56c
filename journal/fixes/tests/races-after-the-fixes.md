# Three tests had races

**Found by** CI, once each. The first two causes are from reading, and were not reproduced.

- `TestPopulationEqualsRealIssuance` found a shard's position at the sequencer. A shard now stores that while its archive is suspended, which a busy machine can cause. The test ignores that record.
- `TestClientsKeepRunningThroughEveryChangeOfTheCA` gave the share back to the first CA while that still reported its mirrors as failing, just after their reload. It now waits for the end of that outage.
- `TestCutOffFrontendQueriesTheTopologyThroughAnother` read its map of listeners on another goroutine, which the race detector reported. It now reads it before that starts.
