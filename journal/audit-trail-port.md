# The audit trail on the write buffer and the WAL archive

**Problem.** The product kept evidence only for issued certificates. [audit-trail.md](audit-trail.md) has a design for the rest, whose code was written for the
earlier shard. It could not select by parent domain, method or address, lost its records with its shard, and copied each certificate's evidence. The budget is 2% of a renewal, or 43 µs.

Its pages, index, recorder and spool are kept. These parts changed:

| Part | Before | Now | Why |
|---|---|---|---|
| Loss of the shard | Segments could move to a bucket, and a command copied them to another shard | Nothing of its own | The trail is replicated state, so the WAL archive has it. A bucket would also save little disk, because the larger issuance records stay as long. |
| Start | A probe of all replicas, held proposals and a start command | A command has a record if it has a client address, or follows `Metadata.Layout` | Versions no longer mix, so only the replay of earlier commands must write nothing. |
| Writes | One key per Raft entry | The same, through `raftgroup.EntryFinisher` | Orders add no command and no entry. A frontend sends its rejections on the connections of its orders, so they should share entries; that was not counted. |
| Readers | Sent their records to a shard | Log them | A reader faces the public and cannot issue. With `audit.Append`, a compromised one could have filled the shards' disks. |

## Evidence is stored once

The record of a certificate has the position of its issuance record, and a search joins them. A successful validation is harder, because it is not known yet whether a certificate will follow.

| Option | Result |
|---|---|
| Put it into the trail too | A second copy for nearly every order. |
| Copy the unused ones when their orders expire | Each replica would scan an hour of orders on its loop. |
| Let the issuance record point into the trail | It changes a released record, and `mtca admin evidence`. |
| **Insert a key at the validation, and delete it at the finalization** | The write buffer drops such a pair before a flush, so mostly the unused ones reach the disk. |

Only the last was built. Its price is that `validation-succeeded` prints its evidence only until `certificate-issued` has it. Names, account, order and methods are still repeated, because the
index of the open segment is rebuilt from its pages.

## Selection

A name is indexed by its last 2, 3 and 4 labels, which serve both `--name` and `--domain`. The registered domain alone would need the public suffix list in the state machine, and all suffixes
would let a name of 127 labels multiply the index. An address is indexed by its /24 or /48.

## Cost

`mtca-sim load --dev --population DIR --storm-mix --renewal-fraction 1 --rate 500 --ramp 2s --warm-up 5s --duration 25s` on 60,000 certificates in a tmpfs, alternately, with the cluster and the generator on 4
cores of a busy machine. The optimization profile did not know the new code. µs per certificate:

| | Shards | Frontends | All nodes | p99 in seconds |
|---|---|---|---|---|
| Without | 521, 535, 508 | 1,441, 1,500, 1,396 | 2,398, 2,484, 2,335 | 4.4, 4.6, 4.4 |
| With | 570, 540, 552 | 1,494, 1,428, 1,352 | 2,523, 2,432, 2,285 | 4.7, 4.7, 4.5 |

The shards' mean grew by 33 µs, which is 1.4% of all nodes. The totals differ by less than their noise. The population grew from 207 to 219 MiB; its records had no client address then.
The storm's rate, and searches in millions of records, were not measured.

## What the port missed at first

- Failed checks returned no evidence, and a CAA set was recorded only if it permitted the issuance. The end-to-end test showed the second.
- Recording the perspectives' results inside `corroborate` would have been a data race, because the remote attempt of a retry calls it on another goroutine.
- The population generator sent no client address, so it wrote no records of accounts. `TestPopulationEqualsRealIssuance` showed that.
