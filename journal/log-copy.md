# Copying the log to readers and replicas

## Problem
A reader follows the log all the time, and an empty replica needs all of it before a Raft snapshot. An append to the tile
store cannot be undone, so nothing unverified may be appended. Both use one `logstore.Copier`.

## Transfer format
`BenchmarkCopy`: 131,072 generated entries, source and destination in one thread, memory file system, alternating runs on
a shared machine at load average 110. The second row was measured by disabling the full-tile branch of `readEntries`.

| Option | ns per entry |
|---|---|
| **Full tiles as their stored gzip bundles** | 1,590, 1,522, 1,508 |
| Plain entries, which the source decompresses and the destination compresses again | 2,672, 2,617, 2,379 |

## Verification
Appending first and comparing the root afterwards is simpler, but a mismatch could then only be answered by deleting the
store. A reader that is ahead of a rolled-back sequencer is the evidence and the source of the restore, so it must never
delete on a mismatch. Each reply therefore carries a consistency proof, and the destination hashes the extended tree
before it appends. That hashes the interior nodes twice; the figures above include it.

## Batch records
Records are about 19 KB and expire in order, up to 46 GB in 7 days at four rounds a second. In the Raft state they would
travel in every snapshot. They are in append-only files of 1,024, indexed on first use by skipping from header to header, so
a start reads only the last file. Every node encodes a record alike, which lets a repair overwrite a corrupt file in place.

## A reader's events: a wrong start
The event table was first written as shared code, so that readers would keep landmarks and revocations in Pebble too. Pebble ends the
process on a write error, and a reader with a full disk must keep serving. The events moved to one more append-only file
in the batch records' frame format, and only the in-memory index is shared. `TestNodesRecoverFromAFullDisk` covers it.
