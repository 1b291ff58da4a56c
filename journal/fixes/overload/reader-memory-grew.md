# A reader grew by 10 bytes for each entry

## How it showed
In [the full storm](../../storm-table-4.md#the-machines) the readers rose from 637 to 887 MiB over 29 million entries, or 9.1 bytes each, and to 1,028 in the backlog after the cut. No heap profile of a reader was taken.

## Cause
A reader keeps [a summary](../../renewal-summaries.md) of 4.5 bytes for each unexpired entry. They were on the heap, which grows by its live size between collections. So they took 9 bytes, and their bound of 2^27 entries was 1.2 GB instead of 600 MB.
The population's 40 million were also about 370 of the first 637 MiB.

The code has one more part that follows the log. Each node with a log store kept 32 bytes for every batch record that it had written or scanned, until that expired. A storm adds few records. But at 2 to 20 rounds a second, a week has 39 to 390 MB of them,
by calculation. The sequencer's leader had 46 MB in the storm, from the scan for its snapshot. The other parts have fixed bounds: the unsealed segment, the caches of proofs, landmarks and open files, and the queues. The tree above the segments takes 64 bytes for 65,536 entries.

## Fix
The summaries of a complete segment have their own mapping. Each new batch file releases the indexes of all but the newest 256, which leaves those files as they are after a restart.

`mtca-sim log-bench` at 40,000 entries/s, one pair side by side on 4 busy cores. The columns compare 0.9 and 5.7 million entries, on one reader:

| | Summaries on the heap, MB | The collector's goal, MB | CPU µs per entry, both readers |
|---|---|---|---|
| Before | +20.9 | 186, 253 | 3.52, 3.44 |
| **After** | +0.5 | 193, 192 | 3.58, 3.56 |

The mirrors, whose code is the same, differed by as much CPU time.

## What remains
The 4.5 bytes stay, so a storm of 40 million adds 170 MiB. Each further shard adds 12 bytes to a tile of 256 entries, unless the rounds are large.

| Option | Why not |
|---|---|
| A lower bound | A storm reads the 40 million entries from before its start while it adds 40 million. A bound below their sum evicts the oldest first, and a renewal without a summary costs a reader ten times as much. |
| Read each tile's summaries from the file | The same bytes would be in the page cache. Each renewal would make two reads on a worker, and wait for a slow disk. Not built. |
| Map the files | The pages count as resident too. A bad block would end the process, and later corruption would bypass the checksum. |

## Tests
`TestSummariesOfCompleteSegmentsAreOutsideTheHeap` and `TestOnlyTheNewestBatchFilesKeepTheirIndexes` fail without the fix. `TestSummariesEndAtMaxSummaryCount` shows the bound, and `TestKnownIssueReaderMemoryGrowsWithUnexpiredEntries` the rest.
