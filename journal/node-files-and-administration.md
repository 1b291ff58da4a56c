# Node files and administration

## Problem

An operator has to add and move nodes while the CA issues, and must not be able to break it with a wrong file. The
choices below were made by reasoning and then checked by the tests in `e2e/`; only the last has measurements.

## One shared file and one per node

| Option | Outcome |
|---|---|
| One file per node that holds the whole topology | Not built. Adding a node would rewrite every file, with the operator's edits in it. |
| Membership in Raft | Not built. Frontends and readers would depend on the sequencer to start. |
| A cluster file that is identical everywhere, and a small node file | Chosen. A change is one file to copy and a reload. |

A mirror reads no cluster file, so the CA's own mirrors run exactly as another operator's do.

Wrong guess: that the TOML library calls `UnmarshalText` on any type that has it. It skips string types, so the ID
`32473.1` was taken as seven raw bytes, and `mtca init` created CA `51.50.52.55.51.46.49` without an error. `config.ID`
is a struct for that reason, and a fuzz target checks that a written file reads back the same.

## Adding a shard takes two steps

Frontends reload one at a time. With one step, the first would put an order on the new shard while the others did not
know that shard, and a subscriber whose next request reached one of them would lose the order. A delay before using a
new shard would only make that rare. So a shard is added as `standby`, and `mtca init --update` refuses it otherwise.

## The admin endpoint

| Option | Outcome |
|---|---|
| A Unix socket in the data directory | Not built. Paths are limited to 108 bytes, and a socket breaks plain copies of the directory. |
| Internal RPC with an admin certificate | Not built. Mirrors have no internal RPC, and the credential would work from anywhere. |
| HTTP on the status address, same machine only, with a token file | Chosen. It stays private when the status address is opened to a scraper. |

## Backups need no command

Every node already treats its disk as possibly old. A backup is therefore a copy of a stopped replica's directory, and a
restore is the rollback that the sequencer detects against the mirrors. A separate backup format would have been a second
way into the state, with its own way to fork.

## Heap headroom

A node's live heap is small, so Go's default collects often. `gc_headroom_mib` adds an untouched block to the live size.
Measured with `mtca dev` and `mtca-sim load --rate 500 --duration 10s` on 8 cores of a shared machine with a load average
near 100, three alternating runs each:

| `gc_headroom_mib` | Collections of one frontend | Its peak MiB | Server CPU per certificate, us |
|---|---|---|---|
| 0 | 12, 11, 12 | 132, 130, 131 | 5240, 5256, 5405 |
| 64 | 7, 6, 7 | 194, 195, 177 | 5275, 5489, 5704 |
| 256 | 3, 3, 3 | 313, 321, 349 | 3820, 5312, 5732 |

The headroom halves the number of collections, but these runs show no gain in CPU time: the machine's noise is larger
than any effect. The default of 64 is a guess that it matters at a higher allocation rate, and is not confirmed.
