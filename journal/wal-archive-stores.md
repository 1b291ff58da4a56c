# The stores of the WAL archive

**Problem.** Each commit of each group waits for its store, and the store must survive what its operator does to it: a full disk, deleted files, an old copy.

## The node's disk

| Option | Result |
|---|---|
| Pebble | It has group commit and ordered listing. But one corrupt block or a full disk stops the whole database, for all groups. Not built. |
| Append-only segments | One fdatasync for several groups, but it needs its own index, compaction and recovery. [Built later](#segments), for log objects. |
| A file for each object, written under its final name | One fsync. A power loss would leave a torn newest object, which looks like corruption of acknowledged data, exactly when all replicas restart too. |
| A temporary file, a rename and a directory fsync | Chosen. 0.71 ms for 4 KiB. |

At 400 orders/s with one shard, the node used 0.09 cores, which is 221 to 233 of about 3,150 µs per certificate, or 7%. That cost follows the number of appends, 74 a second, and not the
orders: two thirds are the system calls of the creates, and `openat` alone is 36%. Segments would remove most of it. They become worthwhile if a store with many groups, each of which
adds its own appends, runs out of CPU or IOPS.

The names are in a B-tree in memory. With a million objects, listing the newest two takes 6.5 µs and the start 3.0 s. A list in
memory would keep reporting deleted files, and the leader would keep extending a log without a beginning. So each call checks the files that its result depends on, and
a mismatch starts a new incarnation, as a restart does. That one rule covers a deleted file, directory and `data_dir`, and a failed directory fsync.

The test that fails each disk operation in turn found an older bug: `durablefile.CreateDirectory` took a failed `stat` for an existing directory, so a parent could stay unsynchronized.

## Segments

The file for each append took [three quarters of the node's CPU time](wal-archive-cost.md), so log objects now go to segments. Blobs and manifests stay files, and so does a log object that is not the newest, which only a fenced writer creates.

| Question | Choice |
|---|---|
| Compaction | None. Log objects are pruned oldest first, and the store's contract already let a crash undo a deletion. So a deletion is only in memory until its segment is empty. |
| A torn record, or a corrupt one? | Without a second fsync, only the content tells. A last record is torn if the file ends within it, or if it fails its checksum and has a sector of zeros, which ciphertext never has. Any other mismatch stays listed, and readers find it corrupt. |
| A corrupt header of the last record | Its name is lost, so the archive would look complete but older. The store reports the newest known object as corrupt instead. |
| The time of a start | A full segment gets an index file, without fsync. Only the others are scanned. |
| Another program replaces or truncates the open segment | Writes to it would succeed. Each append compares the size at its path before and after. |

## Identity

The design asked that a wrong prefix or a missing mount be an error, and also that an emptied store heal by itself. The two look the same to a replica, and
`mtca init` runs offline, so it cannot mark the right store. Healing won. A running group loses nothing by filling the wrong store. An erased group starts empty in it and
halts at the first node that is ahead; it has not touched the right store, so the operator erases it again (`TestWALArchiveIsRestoredAfterAStartWithoutItsDisk`).
A wrong bucket, wrong credentials and the objects of another CA or key are errors.

## Keys and placement

Each group's key is derived from one in `provisioning/`, so an added shard or replica needs no new secret, and a shard cannot read the sequencer's archive. The node has
no key. `mtca init` places the default node beside a reader or frontend, because the cluster file names no other machine. Refusing a file without an archive would have broken every
earlier one.

## Delivery gaps

The longest time without a certificate, on 4 cores of a busy machine. The first two columns are from the `TestWALArchive...HealsFromEveryFault` tests, with 16 subscribers in a closed
loop, which erase all replicas after each fault. The third is `mtca-sim chaos --scenario archive-faults --volumes --rate 400`, in which all 29,708 orders were issued within 3.1 s.

| Fault | Node | MinIO | Node, 400 orders/s |
|---|---|---|---|
| Killed | 2.1 s | 2.2 s | 2.3 s |
| Paused | 2.2 s | 2.1 s | 2.2 s |
| Full | 1.3 s | 2.1 s | 1.1 s |
| Old | 0.5 s | 2.2 s | below 1 s |
| Empty | 0.6 s | 1.2 s | 2.2 s |
| Corrupt snapshot, corrupt log | 0.8 s, 0.6 s | 1.2 s, 1.5 s | |
| Another CA's objects; a wrong bucket | 2.2 s | 2.2 s; 2.2 s | |
| Killed, paused during a snapshot | 1.2 s, 1.3 s | 1.1 s, 1.6 s | |
| Power loss | | | 2.3 s |

The figures include the time for which the test keeps the store down to change it.

A full bucket first took **4.1 s**. An idle group only reads, and a full store serves reads. So the shard waited 2 s and suspended, and only its next run made the sequencer write
and wait another 2 s.

| Option | Result |
|---|---|
| Poll with a write | Two objects a second for each idle group, which a bucket charges for. |
| Fail listings on a full node | A group could not be restored from a full archive, and a bucket would not do it. |
| Suspend after 1.6 s | It covers every case, but an outage of 1.5 s, such as a restart of the node, then caused a suspension. |
| Count the time twice when an append fails again after a successful read | Chosen. Such a store is not restarting. |

A store that serves reads but hangs on writes can still cost both waits, when the load is so low that the sequencer has no round in progress.

The repair of an empty or corrupt archive often takes less than a status poll, so the status keeps the last cause as `last_problem`.

## A wrong guess about generated logs

A snapshot omits the segments of `mtca dev --initial-log`, which can have hundreds of gigabytes, and the import links them again. That was not enough: an empty replica must
load the group's first state before it replays anything, and linked the log only after a peer had reported it pruned. With all replicas empty, none started. It now links after any failed copy.

## A bucket whose content is replaced

The bucket's fault test failed once: its objects were replaced by those of another CA between two calls of a leader. A bucket has no incarnation, so the next append succeeded, and was the newest object. The leader took the
archive for a corrupt one of its own, and started a generation there. No design prevents that one create. An append that finds an unexpected neighbor now reads it, and deletes its own object if the neighbor is foreign.
A snapshot that is being uploaded at the moment of such a replacement is not covered.

The same timing then failed the test for an emptied bucket, which the append reported only as corrupt. Its error now says whether the log is empty or old. Reading that code also showed that the scrub's cursor
followed the head of a busy group and never returned to the older objects. It now starts again whenever it reaches the head.
