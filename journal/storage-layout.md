# The layout of the shard, the tile store, the reader and the mirror

## Problem
Five types had 51 to 110 methods. Any method could use any field, and only comments said which lock or goroutine owned it.

## Result
Lines exclude tests. "Before" is a5a88d78, and "after" is 46100a9b. The added lines are declarations, wiring and package comments.

| Package | Type | Methods before | After | Parts, with their methods | Lines before | After |
|---|---|---|---|---|---|---|
| `shard/state` | `State` | 110 | 27 | `OrderTable` 17, `StreamTable` 16, `AuditTrails` 14, five smaller ones | 4,362 | 4,528 |
| `tilestore` | `Store` | 91 | 36 | `segmentTable` 30, `logWriter` 21, `Repairer` 11, `archiver` 10 | 3,601 | 3,721 |
| `reader` | `Reader` | 74 | 22 | `diskStorage` 14, `follower` 11, `httpHandler` 8, five smaller ones | 2,124 | 2,273 |
| `shard` | `Shard` | 67 | 36 | `historyChecker` 12, `readScheduler` 11, the handlers of accounts and of audit trails | 2,310 | 2,394 |
| `mirror` | `mirroredLog` | 51 | 37 | `peerSet`, `minimumSizeResolver`, `storeDirectory` | 2,885 | 2,945 |

## Not divided
- The parts of `State` share one `Metadata`, because it is one stored record. A record for each would change the format.
- The handlers of orders stay on `Shard`. They have no state of their own, so a type would only hide the count.
- `leader` still embeds `Shard`, and `submitter` embeds `leader`. Each uses most of what it embeds.
- The writes and the recovery of `mirroredLog` replace one view under one mutex. Separate types would share both.
- `Store` keeps one-line methods such as `Size` and `Sync`, so that its callers need not know its parts.

## Evidence that nothing changed
The four seeds of the state's model test end with the same keys and values before and after, 4,961 to 6,833 each. The fixtures open,
and the 18 mutations of these packages are detected.

The benchmarks ran alternately on 5 cores of a shared machine. Each cell is the median and the range.

| Benchmark | Runs | Before | After |
|---|---|---|---|
| `BenchmarkOrders`, CPU µs per order | 8 | 155 (137 to 167) | 151 (144 to 168) |
| The same, on the leader's loop | 8 | 41.3 (35.8 to 45.9) | 41.0 (37.4 to 45.9) |
| `BenchmarkProveInclusion`, µs | 3 | 5.5 (5.5 to 5.7) | 5.5 (5.3 to 5.9) |
| `BenchmarkAppend/entries`, CPU ns per entry | 3 | 1,025 (1,005 to 1,028) | 1,006 (968 to 1,047) |

Two further runs of `BenchmarkOrders` on each commit gave no result. Their errors were not recorded, and the next four runs of each passed.
The benchmark retries no call, so a change of leader would fail it, but that is a guess.

## A bug that the reading found
A handler's returned error means a failed read, and halts the replica. `ListOrigins` returned its validation error in that way, so an invalid
request halted the leader, and each retry the next one. The only caller sends valid requests. The test is
`TestInvalidOriginsRequestDoesNotHaltTheReplica`.
