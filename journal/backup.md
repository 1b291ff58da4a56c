> This entry describes the work that ended at 6414bd3 (recorded as ea7c5f9). The product has the [WAL archive](wal-archive-protocol.md) instead.

# Continuous backup

**Problem.** The backup was a daily archive of a stopped replica. A restore lost up to a day, the certificates of that day could not be
revoked by their subscribers, and an order that was ready in the archive could get a second leaf. The aim was a loss of at most a minute
for 10 µs per certificate.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Copy Pebble's files, and only the new ones each time | The cheapest snapshots, since most files are never compacted. But replicas have different files, so a change of leader copies everything; local corruption spreads; and a flush comes after 16 to 32 MiB, which may take hours. |
| A learner that writes the backup | One more process for each group, which applies every command: about 13 µs per order before it has written anything. |
| Every replica writes its own | Three times the cost, and a follower cannot say up to which time its copy is complete. |
| Rebuild a shard from the log | The log has no accounts, keys or evidence. It serves as the fallback for revocation. |
| **The leader copies a snapshot of keys and values, and then committed Raft entries** | The same on all replicas, so any leader continues it and a deposed one does no harm. One mechanism serves shards and the sequencer. |

## A restore makes an old disk, and nothing else

My first design changed the restored state: it expired open orders offline and raised the term and index so that the result would win.
Then a restore beside two healthy replicas would have replaced their data. A plain committed prefix is what the restart rule and the sequencer's
rollback check are already simulated with, so I1 needs no new argument. Only the current term is raised, above all terms in the backup. Without that, two restores
from one generation give the same override number to different histories.

Expiring the orders therefore moved to the override, where it also covers archives and a lost majority. The leader does it with a time
command, because the override entry of the first version must replay unchanged. The price is that an override which lost nothing also fails the orders in progress.
The sequencer's position could show that no entry was lost, but not that no authorization was deactivated.

I first cleared the membership in the restored state. After two replicas were retired, the group then waited for them instead of reporting its loss.

The sequencer's snapshot includes its log. Fetching that from a reader would save space, but readers have neither uncertified entries nor expired
batch records, which the replay needs, and they may be lost with the sequencer.

## Withdrawn authority

A deactivation could wait for the backup, but then an outage of the bucket would keep subscribers from deactivating. It starts a round at
once instead, and its reply is withheld for 2.2 s anyway because of the account lease. What is lost regardless cannot be listed, so the restore prints the time.

## The backup as a witness

A shard that had logged nothing since could not tell that all its disks were old or empty. Its backup can: its cursor is beyond the group's log.
The check runs beside the leader, so that no destination delays an election, and the group serves for a fraction of a second first. Registering each shard
with the sequencer would detect empty disks without a backup, but not old ones.

## Costs

One shard at 1,500 orders/s, 80,277 certificates, to a directory, on a busy machine. The figures are the samples of the replicas' CPU profiles below the writer's functions,
in µs per certificate, so they lack garbage collection.

| | Shard's log | Sequencer's log | One snapshot of the shard | Of the sequencer |
|---|---|---|---|---|
| A new 8 MiB batch for each part | 4.6 | 2.1 | 16.2 | 0.6 |
| One buffer, 4 MiB parts; three runs | 3.6, 4.1, 4.5 | 1.6, 1.2, 2.1 | 8.3, 8.8, 7.5 | 1.2, 1.2, 1.0 |
| Bytes | 258 | 162 | 363 | 85 |
| With the audit trail and more rounds, on a busier machine | 4.5, 4.1, 4.0 | 2.6, 2.9, 2.7 | 11.7, 9.7, 13.0 | 1.2, 1.2, 1.0 |
| Bytes | 258 | 207 | 470 | 103 |

I had expected 4 µs for a snapshot; page faults of growing buffers and Pebble's block cache were most of it. A snapshot costs as much as two logs, so a fixed short
interval is unaffordable with two years of evidence. Starting one when the log is twice the last snapshot bounds the size. While the state only grows, each order is then in
about 1.3 snapshots of its shard, which makes up to 24 µs in all, above the aim. In a storm on a grown CA no snapshot is due, and the cost is 7 µs.

**Left.** With 739 days of evidence, the default interval copies each issuance record 25 times. That is an estimated 0.5% of a core at 70 certificates/s. Sharing the parts of the
append-only tables between generations would remove it.
