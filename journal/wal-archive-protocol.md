# Archive, then apply

## Problem
A Raft group had no complete copy outside itself. Mirrors had a prefix of the entries, readers of the events, the sequencer of the
accounts, and nobody had the orders. A restore merged those and guessed: 18 of the 47 known issues. docs/design/replication.md has the protocol
that replaces it. This entry has the choices within `raftgroup`; other entries cover the store's layout and `recover`.

The starting point was an abstract model with four rules (archive before apply, conditional creates, replay before join, suspension). It had
not modelled snapshots, recovery or a damaged store. I did not extend that model first, as was planned. The real replica already runs in
virtual time, so `TestArchiveSeeds` drives it with a list as its state machine, and is the model. That cost a first version with four
bugs (below), one of which was on main for 18 minutes. Two of the four were in code that an abstract model would not have had.

## When is an entry archived?
| Option | Outcome |
|---|---|
| The archive is a member of the commit quorum, written in parallel with the followers | Latency is the maximum instead of the sum. But the archive then holds uncommitted entries, so each failover is a conflict, and after a suspension nobody can tell an entry that was never applied from one that was lost. Rejected on paper. |
| Hold back the followers' acknowledgments until the archive has the entry | Raft's commit index would be the released one, and nothing else would change. But the leader would have to count the quorum itself to know what to archive, and Raft's flow control would stall with the store. Rejected on paper. |
| **Commit, archive, release** | Chosen. The archive has only committed entries, so a conflict always means a rollback or a copy. |

One append is in flight, and it takes everything that is committed. Pipelining single entries would need a rule for gaps. Batching gives
the same throughput, and a mean wait of 1.5 appends.

## How does a follower learn what is released?
Clamping the commit index in Raft's messages was the plan. It fails twice. Raft sends no message when only the released index moves,
so the sequencer's followers would confirm a root 100 ms late. And a (term, index) no longer identifies a log if a running group is copied
with its memory. So the leader sends a notice with the term, index and checksum of its last released entry.

| Identity of a log | Outcome |
|---|---|
| A running hash in the applied record | Upgraded replicas would start it at different indexes. |
| A sum of entry hashes over the range since the follower's applied index | Needs prefix sums, and leaves a hole if the leader has compacted that range. |
| A nonce in each entry | Says nothing about the entries before it, and Raft splices logs by term. |
| **Each entry holds the checksum of the previous one** | Chosen: 4 bytes, no further state, and old entries simply have no link. 32 bits suffice against accidents, which is all that the fault model has. |

The notice was first a field of the envelope. That added up to 16 bytes to each of the 3,000 idle probes that a test of a stalled follower
counts, and failed it (246,000 bytes against a limit of 200,000). It is now a message that is sent only while the follower has not applied it.
A first notice only up to the follower's match index let a slow follower campaign with 25 unapplied entries.

## Who replays, and when?
| Option | Outcome |
|---|---|
| Every replica at every start | Each single restart would wait 5 s for a dead archive, and an empty replica would load the store although its leader has the data. |
| By reopening the disk after a conflict | Simple, but the replica loses its floor. A partitioned follower of a group of 3 would then block the group if the leader died. |
| **Within the session, with the Raft node stopped** | Chosen. The archive holds committed entries, so adopting them at any time is what a later leader would do. It runs without a vouching majority, as a leader behind the head, and after 3 s without a leader. The last case frees a replica whose floor is an entry of a lost history. |

## Repair in place, or a new generation?
Filling the gap in an old store needs objects that end exactly where a stray one begins, and a reader cannot tell a half-filled archive
from a complete one. Every fault therefore takes one path: a committed generation entry, a snapshot, and a resumption. Parts of snapshots
are shared between generations, so this uploads little. A new group and an upgraded one take that path too, so it runs in every test.

A generation's number is the leader's term, which starts at the wall clock in microseconds. A counter would repeat after a rollback with an
unreachable archive. Using the term as the *only* name of a stream, without conditional creates, fails: the loser of a race leaves an object
that looks like the head.

## What the seeds found
| Seeds | Found | Fix |
|---|---|---|
| Model, 1 of 200 | Raft panicked at a campaign: the log was compacted beyond the index that Raft knew as applied, because half of a batch was held | Report each applied prefix to Raft |
| Model, 2 of 1,200 | **Lost commands.** After a power loss with a corrupt archive, all replicas installed its snapshot over logs that continued beyond it | A log that contains the snapshot's entry is applied instead |
| Model, 2 of 1,200; cluster, 1 of 150 | A replica replayed an archive of a history that an operator had given up, set its disk aside, and replayed it again without end | It skips an archive behind a reported generation or a pending override, and one that it has already given up |
| Cluster, 2 of 900 | An intact archive could not be replayed. I had assumed that a leader's own vote, and so its log, is durable when it wins. With asynchronous writes the other votes suffice, and it linked its entries to a shorter log | A replica campaigns only with a durable log |

One report was wrong: an old disk beside an old archive may replay a history that was given up. It never joins with it, so the model now allows that.

Directed tests found two more: a leader whose archive was ahead was elected again before its replay began, without end, and a follower restarted
its node for a commit index that the new history did not exclude.

## An archive that starts late
On real processes, old disks beside an archive that started 15 s after them ended in a conflict, although the group had applied only marks and a halt.
Its status advised `recover`, which kept the old state and spent a log number while the archive had everything.

| Option | Outcome |
|---|---|
| Wait longer for the archive | Any bound has the same case, and a dead archive would delay each restart. Rejected on paper. |
| The leader sets its disk aside if its history is unchecked | A livelock in all 6 directed cases, with 217 renamed disks in total: the empty replica copied the wrong history from the next leader. |
| **It also stays halted until no peer has that history** | Chosen. Each replica renames its disk once, and the archive is complete after 6.4 to 7.2 s of virtual time. |

## Deleted files
A replica used to copy deleted log files back from its open descriptors, and to stall until another leader had committed. With the archive, a
deletion on all replicas is a group with old or damaged disks, so that code is gone and the replica only opens its disk again. Without an archive, a
deletion on a majority now loses what the flushed state lacks; that is the stated limit. A disk that is damaged on every replica is set aside, not deleted, and only once,
because the cause may be a bug.

## A leader that alone lacks the store
It suspends like any other, which would leave the group without a backup for as long as the partition lasts. Declaring the leader unfit at each suspension would hand
the group around at every outage of the store. Instead, during a suspension each replica counts as lacking the archive until one of its own calls succeeds. That ranks
below all other reachability, so no leader that clients cannot reach is chosen for it.

## The time until a suspension
It was 2 s. A store that serves reads and hangs on writes passes the idle checks, so at low load one order waited for its shard and then for the sequencer: 4.1 s
against a promised 4. It is now 1.8 s. A write as the idle check would close that too, but adds an object every 0.5 s to an idle group.
