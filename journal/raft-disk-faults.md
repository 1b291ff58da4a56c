# Recovering a replica from disk faults

A replica must survive a full disk, a failed fsync and a flipped bit without an operator, and without exiting.

## Pebble's reaction to errors

In Pebble 2.1.7 a failed manifest write calls `Logger.Fatalf`, and a failed flush is retried at once and forever while
writers wait for memtable space. Moving a marker file panics when the directory's fsync fails.

| Option | Result |
|---|---|
| Exit, and rely on a supervisor | Rejected: a halted node must keep serving its status. |
| Panic in `Fatalf` and recover | Rejected from the source: it is called on Pebble's own goroutines. |
| Hide errors from Pebble | Chosen. The first error activates a fence in the file system, which then drops all writes. The disk is as a crash would leave it, and the database closes normally. |

## Corruption

The restart rule already makes an old disk safe, so a corrupt log tail needs no distinction from a torn write. Other corruption
discards the disk. Discarding at once would let one bug that reports corruption on every replica erase the group, so a replica
waits until a leader has committed without it. That deadlocks if another replica restarts meanwhile and waits for the corrupt
one's report, so the corrupt one reports an empty log.

## Snapshots

Copying Pebble's files would cost less CPU, but it needs a flush and spreads corrupt blocks. The receiver pulls keys and
values into a second database instead, and Raft sees `MsgSnap` only when that is durable. The file-based variant was not built.

## External state

Without a write-ahead log, Pebble makes the applied index durable whenever it flushes. Synchronizing the sequencer's log
store before each batch would add an fsync per entry. It is synchronized instead when a flush creates a table, which is after
the memtable has become immutable and before the manifest names it.

Relying on Pebble's own flushes was a mistake for the sequencer, which writes little state: after 89 kills under load a replica
restarted from size 5,690 of 195,513. A flush is now forced every three log segments.
