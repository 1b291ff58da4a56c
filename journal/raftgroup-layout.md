# The layout of raftgroup

**Problem.** One type, `session`, had 214 methods in 29 files, and every one could reach the log's files, Pebble and the state of six protocols.

| Part | Choice |
|---|---|
| The log | Package `wal`. The entry format went with it, because the index chains the checksums of entries. |
| The state database | Package `statedb`. It stores the applied record as bytes, so it imports nothing of Raft. |
| Classes of disk errors | Package `storage`, because both of those return them. |
| The choice of a leader | Package `leadership`: one observation per tick gives one decision. |
| Restart rule, replay, archiver, release, proposals, changes of the voters | Types in `raftgroup` with their own state. As packages they would need an interface with most of the session's methods, because each steps the Raft node and queues writes. |

That left `session` with 118 methods. A program moved the declarations, and 24 seeds of the simulation gave the same trace hash before and after, so no message changed its content or its time.

## The second split
The remaining methods of `session` and `Replica` were the protocols that had no type yet. Any of them could write any field.

| Owner | New parts |
|---|---|
| `session` | `applier`, `compactor`, `scrubber`, `downloader`, `exporter`, `election`, `transferController`, `transport`, `writeQueue`, `logTail`, `voterSet` |
| `Replica` | `recovery`, `entryDiscarder`, `overrideRequest`, `peerSet`, `probeServer`, `causeSet` |

| Top-level package, without tests and generated files | Before | After |
|---|---|---|
| Methods of `session` | 118 | 35 |
| Methods of `Replica` (30 are exported) | 62 | 39 |
| The next largest type | `replayer`, 25 | `replayer`, 27 |
| Lines | 6,558 | 6,996 |
| Lines without comments and empty ones | 5,225 | 5,494 |

The parts are named fields, and none is embedded. Most writes to another part's fields became methods, such as `restartRule.discardRound` and `releaser.reset`. The code grew by 5%:
declarations, these methods, one line to reach the session in many methods, and assignments that moved out of `if` initializers.

| Option | Why not |
|---|---|
| Embedded structs | They lower the count, and every method can still name every field. |
| An interface of the session for each part | Each would have one implementation, and add an indirect call to the path of every entry. |
| Parts that return a list of effects, as Raft's `Ready` does | It changes the order of writes and messages, so the trace hash could not have checked it. |

**What is still shared.** The compiler does not enforce the ownership, and the parts read each other's fields. `hardState` stays in the session, because it is one record on disk: the restart
rule, the replayer, `voterSet` and the write queue each write some of its fields, and so `voterSet` has no field of its own. The archiver and the replayer both write `archiveHealth`.

**A wrong guess.** `proposedOverride` looked like state of the archiver, which is its only user. But `proposalQueue.failPending` resets it whenever the leader stops serving, and the archiver
lasts for the whole term. Moving it would have changed when a leader repeats the override, so it stays.

**Evidence.** 160 seeds, 40 of each kind, have the same trace hash before and after the split, and again before and after the renames. CPU time was not measured.

## The archive
It did not make everything redundant. The sequencer's restore commands and the read-only copy of the accounts stay, because Raft logs and backups of the earlier releases need them.
