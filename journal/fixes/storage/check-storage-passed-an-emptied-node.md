# `check-storage` passed a node that had lost everything

**Found by** a script that removed each file, each directory and each directory's contents of a killed node of each role, and ran the command.

| "No damage found" after the loss of | Cause | Fix |
|---|---|---|
| `raft/*`, a reader's `head` and `events` together, or all files of a mirror but `owner.json` | Without its record of what is confirmed, a node looks new, and nothing was compared. | The command fails, and names both possibilities. |
| A crashed sequencer replica's older batch files (known, and documented) | Later Raft commands may have deleted them. | Not if the entry before the first remaining file is unexpired. |

The other losses that pass affect no confirmed data: `roots`, `crls`, `has-log-` files, Pebble's lock, options, empty log and previous manifest, and entries that the
Raft log supplies again. Seal records also pass, because nothing lists them.

**Cost.** A mirror that has received no checkpoint fails the check.

**Open.** Nothing records the last Raft log file, so its loss passes if the flushed state ends before it. A full last file is no proof, because only the next write starts
another. A record would be a new format, and was not built.

**Tests.** `TestCheckStorageFindsCorruptionToEveryKindOfFile`, `TestCheckStorageFindsLostBatchFilesAfterACrash`, `TestKnownIssueCheckMissesALostLogFileBeyondTheFlushedState`.
