> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). The product has [summaries](renewal-summaries.md) in a later form.

# The reader's cost of a renewal

## Problem

Half of the storm mix's orders ask for renewal information and send `replaces`. The first needs the validity period of one entry, and the second the
shard and position that it came from. In a profile at 1,000 orders/s, the readers spent 112 µs per certificate on decompressing a bundle of 256
entries for each request of the first kind, and 44 µs on opening, reading and decoding a batch record of 19 KB for each of the second.

## Options

| Option | Verdict |
|---|---|
| Keep decompressed bundles or whole records | Renewals come in no order, so the cache would have to hold a week: about 60 KB for each tile. |
| Read only the end of a batch record, where its ranges are | The checksum covers the whole record, so a corrupt disk could name another account's certificate. |
| A file with the validity and origin of each entry | No miss is expensive, but it is another format to write, sync, repair and prune, and more bytes per certificate. Not built. |
| Keep a summary of each tile and batch record that was read | Chosen. |

A tile's summary is its distinct validity periods and one byte for each entry, about 400 bytes with its map entry. 200,000 of them hold a week at 85/s. Every
client asks every few hours, so a bundle is decompressed once for hundreds of requests. A record's summary is its ranges.

## Gain

The storm mix at 1,000/s for 20 s on 8 cores, in alternating runs, before batch records shrank to 10 KB. The figure is µs per certificate of both readers.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 292 | 339 | 367 |
| With summaries | 171 | 175 | 159 |

That is about 4% of all server processes, which is less than their totals vary.

## Limits

These runs renew about 13,000 certificates, so nearly every request finds its summary. A miss costs what every request did before.
The 60,000 record summaries cover the rounds of a storm, or 4 hours at 4 rounds a second. A mass replacement of a normal week's certificates
therefore still reads a batch record for nearly each order, 90 to 120 µs at that size, and from the disk if the page cache lacks it.
