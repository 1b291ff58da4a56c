# The layout of raftgroup

**Problem.** One type, `session`, had 214 methods in 29 files, and every one could reach the log's files, Pebble and the state of six protocols.

| Part | Choice |
|---|---|
| The log | Package `wal`. The entry format went with it, because the index chains the checksums of entries. |
| The state database | Package `statedb`. It stores the applied record as bytes, so it imports nothing of Raft. |
| Classes of disk errors | Package `storage`, because both of those return them. |
| The choice of a leader | Package `leadership`: one observation per tick gives one decision. |
| Restart rule, replay, archiver, release, proposals, changes of the voters | Types in `raftgroup` with their own state. As packages they would need an interface with most of the session's methods, because each steps the Raft node and queues writes. |

`session` keeps 118 methods. A program moved the declarations, and 24 seeds of the simulation gave the same trace hash before and after, so no message changed its content or its time.

**What the archive did not make redundant.** The sequencer's restore commands and the read-only copy of the accounts stay, because Raft logs and backups of the earlier releases need them.
