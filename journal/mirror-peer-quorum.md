# How many peers a restarted mirror needs

## Problem
A restarted mirror cannot tell whether its disk is old. Two waits followed from that, both found by a model-labelled review.

- For a CA that does not run `mtca`, the mirror waited for every peer. With one of 5 dead, two restarts stopped that CA.
- While the CA was unreachable, a restarted mirror answered 503 for its checkpoint, although four peers served the same one.

## What can be known
Let n mirrors have a quorum q, which is a majority. Mirror M has cosigned checkpoint X, and lost it. A conflicting signature needs a CA that signs a
second branch, and whose own `/checkpoint` no longer shows X. An honest CA makes any disk safe.

If a certificate depends on X, at least q - 1 of M's n - 1 peers have cosigned it. Any n - q + 1 peers include one of them: 3 of 4.
With only 2, the other two could be exactly those. If nobody else received X, no number of peers reveals it, and no certificate depends on it.

That peer must still hold X. Compare two states of 5 mirrors, in which D is dead, M1 and M2 have restarted, and C1 and C2 have size 100:

1. Size 100 is the latest checkpoint, and all disks are intact.
2. M1, M2 and D have cosigned size 600, which never reached C1 and C2. M1, M2 and the CA are then restored to size 100.

M1 sees the same bytes in both. The first is the outage that must end, so M1 cosigns in the second too. Having mirrors copy each checkpoint to each
other does not help: the CA must be able to issue while C1 and C2 are down.

## Options for the floor
| Peers that must answer | One dead and two restarted | A second branch behind a certificate needs a forking CA and |
|---|---|---|
| All 4, as before | Waits for the dead one | 3 old disks |
| 3 that are at their floors | Waits: only C1 and C2 count. After a restart of 3, it waits for ever. | Impossible, given the first start |
| **Any 3, after all have answered or timed out** | Continues within 2 s | 3 old disks, or 2 old disks and a silent third holder |
| Any 2, a majority with M | Continues, also with two dead | 1 old disk and two silent holders |

So one rolled-back mirror never cosigns against a certified checkpoint, whatever the CA does and whichever peers are down. The loss against the first
row is exactly state 2, which no design that ends the outage can avoid.

**A wrong guess.** A peer without a checkpoint does not count towards the quorum, and I expected that to exclude a peer with an empty disk. A test with one old
disk, one empty disk and one dead holder forked all the same: the CA had given the empty mirror a pending checkpoint of the new branch, after which it
looked like any old disk. A flag in memory would be lost at its next restart. The rule remains for gateways and buckets, whose 404 or 403 proves nothing.

## Reads
Here no CA is reachable, and the standard fault model allows old disks on all mirrors. Five restored mirrors would confirm each other, so the rule for
the floor is too weak. Only peers that serve their own `/checkpoint` count. Each has reached a floor, or passed this check and signed nothing since. By
induction one of any 3 holds every certified checkpoint of M's, with any number of old disks.

Peers' pending checkpoints are ignored, because a CA that dies in a round leaves one on every mirror. So M may serve an earlier checkpoint than before, if
the later one never had a quorum. That statement is true, and has its old timestamp. M signs nothing before its floor, and answers 503 again
if the floor turns out to be higher. The sequencer's rollback check loses nothing: the floor came from the state under test, and from the same peers.

A mirror that is behind its peers still answers 503. It could copy their entries, but not cosign them.

## Readiness
`/ready` required all logs, so one CA's outage took the mirror out of service for the others. "Any log" would be wrong too: a CA's unused logs reach their floors at once,
while its current log catches up. The node is ready while all logs of one CA are, and each log has `/HASH/ready`.

## Tests
`internal/mirror/peers_test.go` enumerates states of five mirrors. `TestMirrorThatRestartsWithoutTheSequencerServesItsCheckpoint` uses real processes.
