# Auditing every copy of the log

## Problem
The monitor has to audit 1 million entries/s on 8 cores, and to notice a mirror that changes or withholds data.

## Design
Downloading the entries once and comparing only checkpoints would cost a sixth as much, but would not notice a mirror
that signs the right root and serves nothing. So each source has its own cursor and is downloaded in full.

Each bundle is authenticated from the top: the partial tiles against the signed root, each full tile against its parent,
and the entries against their tile. Bundles are therefore independent, the saved state is one index per source, and a
failure names the tile or entry. Hashing all entries into a running root would only show that something is wrong.

The first version asked the other sources one after another for the tiles of a consistency check. One unresponsive source
then delayed every lagging mirror by a 30 s timeout. They are now asked at once.

## Cost
3.06 million generated entries from one reader, 16 workers pinned to 8 cores. One run each, on the shared machine at load
average 100 to 110, so compare CPU times only.

| Step | CPU seconds | us per entry |
|---|---|---|
| First version (profile samples) | 14.3 | 4.7 |
| klauspost gzip instead of the standard library's (profile samples) | 13.7 | 4.5 |
| The same, measured with `time` like the rows below | 15.2 | 5.0 |
| The same with `GOGC=800` alone | 9.3 | 3.0 |
| The same with the parsed entry on the stack alone | 12.3 | 4.0 |
| **All three** | 8.6 | 2.8 |

The guess was that decompression dominated. The faster decoder did halve it, from 3.3 s to 1.7 s, but the total hardly
moved. The live heap is a few MiB, so the collector ran almost continuously, and its write barriers slowed the DER parser.
`mtca monitor` sets the collector's target to 800% under a soft limit of 1 GiB.

## Distant sources
At 50,000 entries/s a monitor on 4 cores fell a million entries behind each mirror 80 ms away. It read twice as many bundles at once
as it had cores, each with two requests in sequence: 8 × 256 entries in 160 ms, or 12,800/s. The number that is needed depends on
the round trip and not on the cores, so the default is now 64, and a bundle's two requests are concurrent.

One reader behind a proxy that adds 80 ms to each round trip; the monitor on 4 cores; alternating runs at load average 20, start included:

| Version | Entries audited | Entries/s |
|---|---|---|
| Before | 0.13 million | 11,456; 11,431; 11,608 |
| After | 1.0 million | 135,138; 138,036; 140,460 |

The two changes were measured only together. By the formula they give factors of 8 and 2; the rest goes to the upper tiles, for
which all workers wait five times in each chunk.
