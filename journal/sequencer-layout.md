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

The rollback detector keeps its three checks in one type, because they share the comparison with a mirror's answer and the count of open contradictions.

## Evidence that nothing changed
The simulation's trace hash covers the time and content of every message. 55 seeds of three kinds have the same hash before and after the change. It does not cover readers' transfers of CRLs and
lists, which have their own tests. The one intended difference is there: a superseded set of CRLs that has been idle for 5 s is now also dropped at a read, not only when the next set is signed.
