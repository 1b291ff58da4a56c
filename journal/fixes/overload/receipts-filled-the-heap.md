# Receipts of failed validations filled a shard's heap

## How it showed
In [the full storm](../../storm-table-4.md#what-it-shows) a shard replica rose from 504 to 742 MiB, although its counters [had left the heap](../../shard-memory.md). Two replicas have heap profiles, 520 s apart. In MB, at the second one:

| Part | Leader, and its growth | Follower | Bound |
|---|---|---|---|
| Rate limit records in a map | 46, +31 | 52, +37 | See below |
| Indexes of blocks | 13, +6 | 12, +11 | 192 MiB |
| Buffers of connections | 21, +9 | 44, +19 | Each connection's largest messages |
| Pebble's cache; the write buffer | 55, -4; 20, +4 | 52, 0; 26, +1 | Fixed sizes |
| The whole live heap, with 64 of untouched ballast | 334, +71 | 335, +91 | |

The heap counts twice between collections. The counters and hash indexes outside it add about 40 bytes for each renewal, or 65 MiB. Together that is the rise of 240 MiB.

## Cause
The records in the map were no counters. Every shard counts every failed validation of the cluster, and keeps a receipt for 12 minutes, so that a repeated call counts once. The storm had 1.65 million failures, nearly as many as one shard had renewals.
A receipt has a job in place of an interval, so it fitted no slot, and took about 35 bytes in the map for irregular records.

The earlier measurement had found no receipts. With one or two shards, a local cluster's failures are a few percent of a shard's renewals.

## Fix
Receipts have a second table of the same kind, with slots of 16 bytes. Only the layout in memory changes, which influences no result. A receipt that does not expire at a whole second, as under some limits other than the defaults, stays in the map.

| | Before | After |
|---|---|---|
| The heap of 400,000 failures, in the test | 14 MB | Under 2 MB |
| The same on three real replicas after about 120,000, with `--fail-fraction 0.8` on overloaded cores | 6 to 12 MB, in the map | 3 to 6 MB, in arrays below 16 KiB, which are at most 8 MB together |
| `BenchmarkStorm` with 300,000 sites, µs per renewal, three pairs side by side. It has no receipts. | 77.5, 79.6, 79.5 | 77.8, 81.5, 78.3 |

By calculation, the storm's receipts take 33 MB instead of about 100.

## What remains
A renewal still keeps about 40 bytes, and a failed validation about 40 on every shard, with its counter. Without its receipt a failure could count twice, and with the records on disk [each command would read it](../../shard-store.md#which-reads-are-needed-at-all).

## Tests
`TestReceiptsOfFailedValidationsAreOutsideTheHeap` fails without the fix. `TestPartitionMatchesAMap` now has receipts. `TestExpiredCountersAndReceiptsReleaseTheirArrays` shows the bound, and `TestKnownIssueShardMemoryGrowsWithRenewals` the rest.
