# The time of a restore

**Question.** How long does the CA take to return when all replicas and readers have lost their disks, with 10 million stored orders? All runs were on an idle 32-core AMD EPYC virtual machine, with 2 shards.

| Run | Result |
|---|---|
| 10 million on a disk of 78 GB, twice | Failed. The shards were ready after 96 s, and then the disk was full. The replicas of a population share their files through hard links, and restored ones do not: 4.3 GB for each shard replica and 8.9 GB of batch records for each sequencer replica, beside an archive of 25 GB. |
| 1.5 million on a tmpfs | The groups took 16 s, and the readers 27 s. |
| 10 million on a tmpfs, with smaller batch records and the changes below | The sequencer took 24.7 s, the shards 46.3 s, and the readers 72.5 s. The archive had 18.7 GB, before it compressed its objects. One run. |

## What changed in between

A profile of a restore of 500,000 had 48% of all CPU time in Pebble's flushes and compactions. A snapshot arrives sorted, but it went through the memtable and was then compacted. A shard now puts it into its write buffer,
whose files are ingested at the lowest level. The next parts are also fetched while the previous ones are written. On 3 cores of a busy machine, the shards' time went from 12.3 to 10.7 s and a replica's size from 220 to 194 MB, in one run each.
The two changes were not measured separately.

## What remains

The readers start only when the sequencer is ready, and copy everything from its leader, which takes 48 s. Issuance needs one of them. Readers have no key of the archive, so they cannot read it themselves.
