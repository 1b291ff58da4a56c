> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). That code is not in the product, except for fixes that other entries describe.

# The upgrade from the first version

`TestUpgradeFromTheRelease` follows the changelog under a recorded load, and renews and revokes a certificate after each node.
Earlier trial upgrades had revoked nothing between the upgrade of the sequencer and that of the readers.

## Faults found
| Fault | Fix | Rejected |
|---|---|---|
| In the documented order, both readers stopped following, and so the CA stopped issuing. An old reader stores a revocation without `CRLOrdinal`. After its upgrade it compared its last event with the sequencer's copy, and concluded that the sequencer had lost state. | Events are compared by the partition that they select. | Readers first: an old follower of the sequencer drops the field too. |
| By reading: a new frontend beside an old sequencer gives certificates whose revocation is listed in another CRL than they name. | The frontend asks the other roles for their version before it serves, and exits. It has changed nothing that the old program needs. | Selecting the old partition until all are upgraded: a second mode on the order path, which leaves `persistUntil` on old shards wrong. Refusing in every role: a paused peer would add 2 s to each replica's start, and the other orders passed the test. |
| By reading: an old frontend ignores a suspension or an override that a new one has confirmed. | Both commands are refused while an old frontend answers. | |
| A new shard beside an old sequencer reported "not issuing" although it issued, so `mtca status --wait` blocked. | An unknown probe method counts as a possible leader. | |
| `override-floor` on a healthy shard was accepted, and by its rule expires all open orders. | Refused if the replica is ready and its group has a ready leader. | The replica's own readiness alone, which may not show that its leader waits. |

A node that does not answer cannot count in these checks, or one dead machine would keep every frontend from starting. The exception
is a sequencer replica that the leader last saw as old: that leader writes only what the replica can follow when it returns. Under any
other leader it halts at the first new record (by reading). A new command for such revocations would not suffice, because the old replica could lead first.

## Runs
At 20 to 50 orders/s on a busy machine, with each replica leading a mixed group once, no order failed, and the longest gap
between deliveries was 1.4 s. A scripted upgrade at 200 orders/s with the first version's generator issued all 12,050 orders, with a gap of 1.75 s.
