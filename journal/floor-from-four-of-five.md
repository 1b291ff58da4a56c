# A floor from 4 of 5 replicas

## Problem
The restart rule needed a report from every other replica, or an entry that a leader had committed without the restarted one. With one of 5
dead and two restarted there is no such leader, so the group waited for an operator although a quorum was left.

Three reports intersect every quorum, so they seem enough. They are not, and a mutation already showed it: the silent replica may be a leader
that holds an acknowledgment from before the restart, and gets its third one *after* that replica has reported. A vote works the same way.

## Options
| Option | Outcome |
|---|---|
| Use the archive's end as the floor | Forks in five ways together with suspensions, in the earlier model. |
| Let votes and acknowledgments expire, and wait that long | Makes safety depend on clocks, and a match index never expires. |
| Crash vectors: every message names the incarnation of each replica, and a quorum must agree on them | Correct, but it changes how Raft counts, and the vectors must survive restarts of their holders. |
| Fence at a new history's term | Not safe: a candidate whose clock is ahead has a higher term. |
| **Bound the unseen terms, and fence above them** | Chosen. |

A replica now raises its term to T − 1 before it grants a pre-vote for T. A candidate in T has a quorum of pre-votes, and Raft also counts one for T − 1, so one of any
three reporters is at T − 2 or above. A first round gives their highest term M. A second asks them to move to M + 3 before they report. No term in which the restarted replica has voted or acknowledged can then
reach a quorum. The promise is kept only in memory, because a reporter that restarts runs the same rule.

The fence deposes a leader, so it starts only after 1 s, in which a live leader gives the floor instead. The silent replica counts as a lost disk: with two empty
ones, the group still needs its archive or an operator.

## Result
In virtual time, four replicas that lose power beside a dead leader commit again within 4 s. Without the second round, a directed test commits an entry with the forgotten acknowledgment.
