# Snapshots that skip unchanged files

## Problem

From second 495 of [the storm](storm-table-1.md) the shards' waits rose 2 to 4 times, and their windows rejected orders on idle machines. All 20 leaders had reached the threshold of an archive snapshot together. Each read, hashed and
compressed its whole state with up to 8 goroutines, although most of it had been archived before.

## Skipping

| Option | Outcome |
|---|---|
| Every replica records the key ranges of its flushes, and parts are named by their keys | It would outlast a change of the leader. But it needs an interval map with a bound, a new format, and trusts that the parent snapshot came from an equal state. Not built. |
| Pebble's sequence numbers | A compaction into the lowest level sets them to 0, and drops deletions. |
| **Compare the sets of files** | Files are immutable, and only a flush changes a shard's records. So a key range is unchanged if the same files overlap it. The leader keeps the bounds and hashes of its last parts in memory, and reuses one only if the archive still has its blob. The parts equal those of a full scan. |

A shard with 600,000 certificates had a snapshot of 1,156 MiB, and after 115,671 renewals one of 1,391. The second, into a store in memory, in three pairs side by side on 4 busy cores of an AMD EPYC:

| | Parts read, of 1,361 | CPU time, s |
|---|---|---|
| Full scan | 1,361 | 7.4, 7.5, 7.8 |
| **Skipping** | 314 | 2.5, 2.6, 2.7 |

What is read is the new data, and the accounts, of which [failed validations](base-level.md) change random ones. The first snapshot of each process still reads everything, and so does the sequencer's, whose state is small.
Reusing the parts' buffers gained nothing measurable: 7.6 s before, and 7.6 to 8.1 after.

## Pacing and staggering

A periodic snapshot pauses for 5 ms after each 128 KiB, and uploads one part at a time. A fixed rate could fall behind a busy log for good, and would prolong a suspension. So it runs at full speed once the log has twice the size that made it due,
or while a repair or the end of a suspension waits for it. The scrub rests during an upload, and so now for longer.

A snapshot is due at 0.5 to 0.75 times the state, by a hash of the last one's metadata. In the storm that spreads the starts over about 250 s. A restore replays up to half as much log again.

**The gain in latency is not shown.** Switches forced a first snapshot early in runs of 10 s at 400 renewals/s, on 4 busy cores. The runs alternated, and I did not check that each snapshot fell within its measurement.

| Snapshot | Handler of a commit, ms | Peak MiB of three replicas |
|---|---|---|
| None | 15.3, 10.6, 16.8 | 542, 512, 534 |
| Unpaced | 18.8, 15.2, 10.9 | 720, 763, 730 |
| **Paced** | 12.8, 15.2, 11.8 | 631, 534, 636 |

A series at 2,000/s was useless, because the host withheld over a fifth of the CPU time, and every variant was overloaded. Its memory agrees: 909 to 962, 1,050 to 1,159, and 950 to 1,005 MiB.

## A mistake

The first version sought an empty key, at which Pebble panics under the race detector. I had run the new tests without it.
