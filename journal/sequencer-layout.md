# The layout of the sequencer

## Problem
The leader was one type with 110 methods in 16 files, and it embedded the replica, so each of them could write the replicated state. Nothing did, but only convention said so. The protocols were
explained in the journal, and the leader's phase was a combination of five fields.

## Choices
| Part | Choice | Alternative |
|---|---|---|
| Replicated state | Package `state`. The leader has a `View`, whose results are copies. | An interface with the getters: it would hide which reads exist, and have one implementation. |
| Revocation | Package `revocation`, with a publisher for CRLs, one for lists, and the key scanner. Both publishers keep superseded documents in one kind of cache. | |
| Tasks, timers, work off the loop | Package `leadertask`, because `revocation` needs them too | |
| Certifier, seal recorder, deadline checker, landmark allocator, rollback detector, closed logs | Types in `sequencer` that share a `leadership`. The leader calls them in one function, by phase. | A package each. They share the mirror policy, the signer and the rounds, so each would export most of itself. |
| The phase | Computed from the checks and two deadlines | A stored field needs a timer for each deadline, and can disagree with the checks. |

The rollback detector has what its three checks share: the comparison with a node's response, and the count of open contradictions. It first had all their methods too. A second step gave
`historyCheck` its own, moved the admission of runs from the leader to `runAdmitter`, and made five validations functions of the `View`.

| Top-level package, without tests and generated files | Before the second step | After |
|---|---|---|
| Methods of `leader` | 44 | 36 |
| Methods of `rollbackDetector` | 44 | 30 |
| Methods of `Sequencer` | 35 | 35 |
| Lines | 4,987 | 5,039 |

## Evidence that nothing changed
The simulation's trace hash covers the time and content of every message. 55 seeds of three kinds have the same hash before and after the change. It does not cover readers' transfers of CRLs and
lists, which have their own tests. The one intended difference is there: a superseded set of CRLs that has been idle for 5 s is now also dropped at a read, not only when the next set is signed.

160 seeds of four kinds have the same hash before and after the second step.

## Retry loops, probes and record framings
A model-labelled design review counted five retry loops in the sequencer, four probes and six record framings, and asked for one of each.

**Retry loops: five became two.** The queries of the rollback check and of the history check, the comparison with an offloaded root, and the confirmation of a contradiction each had a loop. They
now use `Runner.RunWithRetries`, and the first two also share `queryUntilResponse`. `Runner.StartTask` stays. It has no timer: the leader's next `advance` starts the task again, and only if its
work is still due in the current phase. A timer would repeat a step that the phase has since forbidden. `sequenceradmin` also has two loops, which block a goroutine of an operator's command.

**Probes: none were merged.** Clients of a group and a group that depends on another already share `raftgroup.Prober`. The others have little in common but a period.

| Probe | Transport | Result | Why it differs |
|---|---|---|---|
| `raftgroup.Prober` | RPC, on the loop | Whether a leader responds | It calls all replicas at once, and the replicas count their callers. |
| `measurements.probePeers` | The same RPC method | Round-trip times | It takes the time off the loop, and runs only while the group needs the figure. |
| `mirrorclient.Probe` | HTTP, padded to the MTU | The last error | One request is in flight, and it is overdue relative to the last duration. |
| `dependencyMonitor` of a frontend | Blocking status calls | Readiness and warnings | It compares itself with other frontends, and is not on an event loop. |

A common type would need an option for each of these differences, and would replace a few lines in each.

**Record framings: none were merged.** The stored formats are final, and no two agree.

| Format | Checksum | Byte order | What it is for |
|---|---|---|---|
| `raftgroup/wal` | CRC-32C before the body | little | Appends whose torn tail is cut |
| `walarchive/archivenode` | CRC-32C of the object, and of the header with the segment number | little | Block-aligned records, so that a reader continues after a corrupt one |
| `walarchive` objects | Trailing CRC-32C, after an AES-GCM tag | big | A store checks its disk without the key |
| `logstore` | CRC-32 (IEEE) of the payload, and of the header | big | Headers with an interval, which are read without the payload |
| `tilestore` | Trailing CRC-32C, seeded with the position | big | Blocks whose length is known from elsewhere |
| `mirror` state | Leading CRC-32 (IEEE) | big | Slots of fixed size, overwritten in place |

The shard and its audit trail store records in Pebble, which has its own checksums. The trailers of `walarchive` and `tilestore` are the same for a seed of 0, but sharing them would save
about two lines, and make one of the two packages import the other or a new one.
