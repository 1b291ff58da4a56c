# Recovering from a rollback of the whole sequencer group

## Problem
If every replica returns with an old disk, Raft sees a healthy group. The CA must not sign a second root at a size that it
has signed, and afterwards each order must still have one leaf. Nothing here was decided by measurement.

## The halt is replicated state
A leader that only stopped itself would be replaced by one that may not reach the mirror with the proof. The leader
commits the halt instead. It does a linearizable read first, because to a deposed leader its successor's checkpoints look
exactly like a rollback.

## Restoring high-water marks
- *Planned: match each shard's entries to the restored leaf hashes.* The restore would have to read every shard, and fails
  for a shard that is down or was rolled back too.
- *Chosen: batch records carry their index ranges.* A reader then holds the marks up to its last record, at about 20 bytes
  per run. It also lets readers map a serial number to its shard, so renewal information never loads the sequencer.
- For the entries after the last record, matching remains, but lazily: they are stored by leaf hash, and a shard that sends
  one again claims its index. `TestRestoreFromMirrorsAlone` restores 300 entries in that way only.

Restore steps are ordinary Raft commands, so every replica checks them and an interrupted restore continues.

## Moving to the next log instead
The shards are then ahead of the marks. Sending the lost entries again would log them a second time, so for a day the first
run of each shard may skip the gap, and the skipped orders that were still open become invalid.

Event positions begin with the log number. With a plain counter, the new log's first events would have reused the positions
of lost ones that readers still hold.

## Found on rereading
A reader that was unreachable during the check, and was alone in holding a lost revocation, skipped the sequencer's new
events at those positions without notice. It now fetches its last event again and stops if that differs
(`TestReaderRejectsReusedEventPositions`). A hash chain over all events would detect more, but expired revocations are
deleted, which breaks the chain for a new reader.
