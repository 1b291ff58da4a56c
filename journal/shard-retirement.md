> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). That code is not in the product, except for fixes that other entries describe.

# Retiring a shard or a frontend

## Problem
Account and order URLs contain the number of their shard, the key index is divided by the number of account shards, and a serial number leads
to the shard that holds its evidence. So a shard could never go. Nothing here was decided by measurement.

## Options
| Option | Outcome |
|---|---|
| Only move its replicas to the machines of other shards | Possible now, but it leaves a group to operate for good. |
| Refuse to retire a shard with accounts | By default that is every shard of the first cluster file. |
| Move everything at once, orders included | Orders refer to each other, to their shard's era, to positions in its streams and to its hash indexes, and expire by a range of IDs. Each would need a conversion while the order changes. |
| Freeze the accounts, and copy them | Orders of those accounts would fail for the length of the copy. |
| **Wait until the orders have expired, and move the rest with a journal** | Chosen. It costs 10 days, during which the shard does almost nothing. |

After the wait no certificate of the shard is valid, so revocation needs no moved record. Account IDs and thumbprints are unique across
shards, so their records keep their keys.

The shard's leader drives the move, because an admin command that died between the seal and the last page would leave the accounts
unavailable. Frontends switch on the successor's word rather than on the cluster file, which reaches them one at a time and may be wrong.
Forwarding by the old shard would have given every shard a frontend's rights on another.

## Rollbacks during a move
A source that was rolled back continued from the successor's cursor. In a test, the successor then lacked all six updates that followed the rollback,
and kept an account and an update that the source had lost.

| Option | Outcome |
|---|---|
| Bind the import to the source's override epoch | Two restores of one backup reach the same epoch, and a rollback of all disks may need no override. |
| Start again with each leader | Correct, but a long move might never end, and a sealed shard serves no account meanwhile. |
| **Bind the cursor to a hash chain over the journal, with a random start** | Chosen. It detects every state that does not descend from the cursor's, at one SHA-256 per account write during the move. |

A leader now makes a linearizable read before each page, because a deposed one would take a newer cursor for a rollback.

The successor had a second fault. Frontends remember a complete import, so after a rollback they read missing accounts from it, and the
repeated import overwrote their writes. It now refuses the records of a source until that import is complete. The refusal is
`ErrRejected`, which the frontend turns into a 503, because `ErrUnavailable` would mark the whole successor as failing and divert its orders.

The first version missed a last page of the lost state that arrives after the restore, such as from a paused leader. It completed the import
while the source served accounts again. A leader's question to the successor is therefore a write, which invalidates the pages in flight.

## Rate limits
Two frontends count each subject. After one was retired nothing made a second copy, so the next retirement or restart reset
the count. Repeating the copy of a starting frontend at each reload would depend on the order of reloads, because the sender selects
the subjects by its own list. Each frontend now pushes instead, when it stops and when the list changes.

## Found on the way
A frontend whose number exceeded the number of remaining frontends panicked when its resolver failed, because it used its number as an index into them.
