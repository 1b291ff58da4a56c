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
| **One landmark proof, tied to the checkpoint by tiles** | 12 | 122,734 |

Considered and not built:

- **Partial tiles at each landmark's size.** They give the subtree hash, but not the hashes to its right, so they cannot
  be authenticated against a later checkpoint.
- **Landmarks at multiples of 256.** This would remove the level 0 tiles, but an idle log would never get a landmark that
  covers its last entries.
- **The draft's two consistency proofs per landmark.** Each repeats the upper levels of the tree. The landmark proof is
  one partition of the tree, in which no hash repeats.
- **A proof against the current checkpoint.** It would save a few tiles, but change with every checkpoint. A proof
  between two landmarks is immutable, so a CDN can cache it, and the reader caches one part per landmark.

## Choice
The landmark proof, with tiles as the fallback, so that the client works with any mtc-tlog server. Both paths run in the
same tests. A client asks only for the landmarks that it lacks. That makes it trust the hashes in its own file, so the
file has a checksum of them; if it does not match, every old subtree is compared with the tiles.

A refresh costs the simulator 2.7 ms of CPU on the shared machine: 22% for the checkpoint's four ML-DSA signatures, 22%
for SHA-256, and most of the rest for HTTP.
