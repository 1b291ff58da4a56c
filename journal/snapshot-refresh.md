# Refreshing a stale snapshot

## Problem
A client must show that each landmark subtree belongs to a cosigned checkpoint. The specifications offer tiles. A landmark
ends at an arbitrary size, so authenticating its subtrees needs the whole level 0 tile and level 1 tile around that size.
With ages spread over 30 days, three quarters of the clients hold no active landmark and need all 169.

## Options
`go test -bench UpdateSnapshot ./logclient`: an 8-day-old snapshot, 252,000 entries per landmark, 49 million in all.

| Option | Requests | Body bytes |
|---|---|---|
| Tiles only | 328 | 2,641,358 |
| One landmark proof, tied to the checkpoint by tiles | 12 | 122,734 |
| **The same, tied by consistency proofs** | 6 | 87,342 |

Considered and not built:

- **Partial tiles at each landmark's size.** They give the subtree hash, but not the hashes to its right, so they cannot
  be authenticated against a later checkpoint.
- **Landmarks at multiples of 256.** This would remove the level 0 tiles, but an idle log would never get a landmark that
  covers its last entries.
- **The draft's two consistency proofs per landmark.** Each repeats the upper levels of the tree. The landmark proof is
  one partition of the tree, in which no hash repeats.
- **A landmark proof against the current checkpoint.** It would change with every checkpoint. A proof
  between two landmarks is immutable, so a CDN can cache it, and the reader caches one part per landmark.

## Choice
The landmark proof, with tiles as the fallback, so that the client works with any mtc-tlog server. Both paths run in the
same tests. A client asks only for the landmarks that it lacks. That makes it trust the hashes in its own file, so the
file has a checksum of them; if it does not match, every old subtree is compared with the tiles.

## Consistency proofs
The first version compared the snapshot's root and the last landmark's with the checkpoint through tiles, because tiles are
cacheable. At 10 billion leaves that was 6.5 of 12.5 requests. In profiles, tiles took 44% of the reader's CPU time, and
hashing them 15% of the client's. A consistency proof is about 1 KB and one disk read.

`mtca-sim clients --count 4000` on the log of 10 billion entries with an idle CA; cluster and clients on the same 2 cores
of a machine at load average 100, one run each, against the same readers:

| Client | Requests | Bytes | Refreshes per second of reader CPU | Client CPU, with its setup |
|---|---|---|---|---|
| Tiles | 12.5 | 79,343 | 911 | 12.4 s |
| Consistency proofs | 6.0 | 52,270 | 1,538 | 8.8 s |

The cost is that the proof from a snapshot's size is nearly unique to its client, so a CDN passes it to a reader. An operator
can refuse that path, and clients then use tiles. A failed proof is never reported as a fork, because a server can send
any bytes; the tiles decide.

What remains is flat. The client spends 24% on the checkpoint's four ML-DSA signatures, 13% on the landmark proof and most
of the rest in HTTP. The reader spends 33% in system calls, 12% on the landmark proof and 9% on consistency proofs.
Sharing verified checkpoints between simulated clients speeds up only the simulator, and was done later.

## Two million clients
The first attempt stopped at 351,567 clients, with 22% of the concurrent orders failing and a gap of 77 s in deliveries, at
a load average near 200. With CPU time of their own, the cluster issued all 39,927 orders during 2 million refreshes, with a
p99 of 0.43 s against 0.38 s under lighter read load. So the failures came from the starved machine and not from the readers.

The rate of 3,500/s was too close to the simulator's limit of 3,800/s: it lagged by up to 21,808 clients, while builds and
other jobs ran on the same machine, and p99 was 6.0 s. A short run at 2,000/s had 0.027 s.

## The second attempt at two million
The reader got a [faster HTTP path](reader-http.md). A `logclient.Client` now remembers the last checkpoint that it verified, since
its four signatures were 27% of the simulator's time. With it, 30,000 clients went from 44.7 s to 25.0 s of CPU, and from 5,547/s to
9,417/s on 10 cores (one run each; the rest of the difference is the shared machine's variation).

A run at 4,000/s, under half of that limit, still failed with a p99 of 12.9 s. It kept its schedule for 410 s; then the load average rose from 22 to
42 and it fell 50,552 clients behind. The landmark interval had also stayed at 1 s, so the list grew to 710 lines. At 3,000/s, with
raised scheduling priority and a fixed list, p99 was 0.028 s.

The reader's figure depends on its batching: 5,597 refreshes per CPU second when saturated and with an idle CA, and 2,567 at 1,500/s each,
where it also follows the sequencer, and the machine's load average reached 86. So the long run shows only 9% over the earlier 2,348,
while the alternating runs in that entry show 1.5 to 3.9 times for each resource.
