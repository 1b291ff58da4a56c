# The WAL archive's objects, and how they are pruned

**Problem.** A group's log and snapshots must live in a store that offers only a conditional create, a read, a listing and a delete. Any
caller can be a deposed leader or a cloned group, and can be paused between two calls for any time. Pruning is the hard part: it frees names, and a
conditional create of a freed name succeeds. [wal-archive-protocol.md](wal-archive-protocol.md) has the Raft side.

## Fencing an append

| Option | Result |
|---|---|
| The conditional create alone | A writer that is paused across a snapshot creates its pruned name again, and is acknowledged. |
| A minimum index in an object of its own, read after each create | It needs a mutable object, and notices neither a closed generation nor an emptied bucket. |
| Inverted names, and a listing of the newest two after each create | Chosen. One check covers all three. A node returns the listing with the create, so it costs a round trip only on a bucket. |

The fenced writer still leaves its object behind. My first design assumed that this was harmless, because it is below the snapshot. It is not: a
replica with an old disk asks for exactly that index, the object chains to its log, and `ReadLog` would return it as an intact prefix. Such an
object never has a successor, so `ReadLog` now returns an object only with its successor, or if no snapshot permits pruning it. Refusing every index
below the snapshot was simpler, but then a corrupt manifest would make the whole log unreadable.

The first form of that rule had a race of its own. It read the manifest, and then listed the oldest object that this snapshot needs. If a later snapshot
pruned that object in between, the listing returned the stale one. The interleaving test found it at seed 27, only after its leaders had been slowed down: with
fast leaders, 71,508 appends left 17 objects at pruned names, and with slow ones 2,992 left 172. `ReadLog` now checks afterwards that the manifest is still the newest.

## Snapshots

| Option | Result |
|---|---|
| Pebble's own files | They differ between replicas and change with each compaction, so each new leader would upload everything. |
| Ranges of keys with a fixed count | One insertion moves every later boundary. |
| Boundaries selected by a hash of the key | Chosen. Two changed keys among 2,000 cause at most 5 uploads of more than 100. Each snapshot still reads and hashes the whole state. |

Blobs named only by their hash let a paused pruner delete one that a later snapshot has reused or uploaded again. With the manifest's sequence number in the
name, and reuse limited to what the parent names, nothing that a pruner has selected can be needed again. The list of parts is in blobs of its own, because
each `ReadLog` reads the manifest, and 10 billion entries have a few hundred thousand parts.

The scrubber deletes a corrupt blob. That tells the next writer, on any replica, without a write that a full disk would reject. The writer then
reuses nothing: with many corrupt blobs, replacing only the one would cost a generation for each, with a status of *complete* in between. The blobs of an
interrupted upload were at first reused unread. Writing the test that corrupts them during a snapshot made it clear that nothing would check them before the archive counted as
complete, so they are read now. Reused blobs of an intact parent are not: that would read 0.9 TB at each new generation.

The sequencer's entries and batch records are named by their content's root or checksums, which every replica knows without reading them. On 4 shared cores,
in memory (`BenchmarkExportAndImport`), the first export takes 61 ns per entry, a repeated one 0.3 ns, and the import 1.0 µs. Each part carries the roots of its segment's later tiles,
so it is verified before the append without holding a whole segment in memory. A proof to the log's root would have changed with every snapshot.

## Encryption

AES-GCM with random nonces allows 2^32 objects for a key, which is 50 days at 1,000 appends a second. Each object therefore has a key of its own, derived from a salt
and its name. The tag serves as the chain's hash, which saves hashing each entry. A CRC outside the encryption separates a corrupt object, which a new generation replaces, from the intact one of another CA,
which nothing may touch. With the tag alone, a wrong key would have looked like corruption, and the group would have pruned another CA's archive.

## The interleaving test

`TestArchiveStaysCompleteUnderAnyPause` runs 3 leaders, 3 snapshot writers, 3 readers and a scrubber as coroutines that yield before each store call, with lost
responses and restarts. After each change of the store, a restore must succeed. 1,500 seeds of 20,000 steps passed. Of the 50 seeds in the test, this many fail without a rule:

| Rule removed | Seeds |
|---|---|
| The listing after a create | 50 |
| The sequence number in a blob's name | 50 |
| A missing blob of a replaced snapshot is pruning, not corruption | 50 |
| `ReadLog` drops an object that may have been pruned | 30 |
| A snapshot must not precede its parent | 14 |
| The second look at the manifest | 1 |

**Limit.** A delete names no incarnation. A pruner checks the store before each 1,000 deletes, so one that is paused within those, across a rollback of the store, can delete
needed objects. The scrubber finds that, and the rollback has started a new generation anyway.
