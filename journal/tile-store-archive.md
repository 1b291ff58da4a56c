# Archiving and pruning

## Problem
The generated log takes 90.3 bytes per entry (22.58 GB for 250 million), so 10 billion entries take 0.9 TB on each of ten
nodes. The options below were compared by reasoning; only the chosen ones were built.

## Reading from object storage
| Option | Cost of one cold proof | Verdict |
|---|---|---|
| Download whole segments into a disk cache | 5.9 MB | A client that asks for random old tiles evicts the cache, and makes the node download 700 times what it serves. |
| Range requests | One request of at most 5 KB | Chosen. The segment layout needs no index read first. |

The local disk is a cache of the newest segments, which hold the unexpired certificates. Recent ranges stay in memory,
because stale clients all ask for the same few old tiles.

One set of objects for all of a CA's nodes would cost a fifth. It was rejected: two nodes may compress a bundle
differently, so a range read could mix two versions of an object; one node's pruning would delete another's data; and
five replicas would have one copy.

Archive reads have their own concurrency limit in the HTTP handler. The first version had one limit of half the cores,
which two slow bucket requests would have exhausted on a small machine.

## Pruning
The first draft kept the roots of pruned segments only in the roots file, with the minimum index in the manifest. Joining a
pruned log then needs two writes, and neither order is safe: roots first leaves a store that claims segments it never had,
and manifest first leaves one that cannot open. The manifest now holds those roots, so one rename does it. It is 4.8 MB
at 10 billion entries and is rewritten once per pruned segment, about every 15 minutes.

Keeping every segment root, not only the right edge of the pruned prefix, costs that file and most of the 55-63 ms that
`Open` takes on the large log. In return every tile above level 1 stays available, and no code handles a tree with holes.

Expiry is read from the entries of the oldest segment, not from landmarks, so that mirrors use the same code. A review of
that rule found a deadlock: a damaged oldest segment cannot be read, so it is not pruned; once the peers have pruned it, it
cannot be repaired; and a mirror with a damaged segment does not cosign. Such a segment now goes with its successor.

A mirror could find the CA's minimum index by itself. It does not, because a CA could then make an emptied mirror cosign
entries that it never saw. (It now does, with the word of its peers: [mirror-behind-minimum-index.md](fixes/mirrors/mirror-behind-minimum-index.md).)

Both features are off by default. Pruning is irreversible and needs a published policy; an archive needs a bucket.
