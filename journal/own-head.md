# A leader that cannot read the archive's head

## Problem
A new leader had to read the newest object of the archive: to learn who wrote it, and for the tag that links the next object to it. Independent tests (model-labelled), on MinIO behind a proxy
that failed or delayed GETs, showed three results of a leader change in such an outage:

1. [A fork](fixes/replication/successor-of-a-fenced-leader-suspended.md). The leader took a copy's head for its own if its log reached that index.
2. [A suspension for the whole outage](fixes/replication/read-outage-abandoned-an-archive.md), after which a loss of the disks cost 59 of 69 accounts.
3. [A suspension for good](fixes/recovery/unreadable-head-hid-the-archive.md), if the head's read hung.

## Options
| Option | Outcome |
|---|---|
| The fenced leader commits a fence entry | A new kind of entry. It misses a leader that dies before the store has responded. Rejected on paper. |
| The fenced leader only tells its followers | The same gap. Kept as an addition; see below. |
| Compare the size or ETag in a listing | Exact, but an ETag is no hash of the content with server-side encryption, and all stores need another listing. Rejected on paper. |
| Append an object that overlaps the unknown head | It needs no tag. But its name differs from the one that a copy's next append has, so the conditional create no longer decides between them. Rejected on paper. |
| Announce the tag of each append before it starts | It would also cover an append whose leader dies. But a repeated or late append has the same name and another tag, so a lost message would break the chain unnoticed. Rejected on paper. |
| Count the length of the log as proof, as before | It grows with each fenced proposal and each election. |
| **The replicas remember the last head that a leader has written** | Chosen. |

The last option reverses the burden of proof. A head is the group's only if it starts at most one entry after what some replica knows to be archived, and otherwise the leader waits without a timeout.

## Design
- `hardState.OwnHead` has the name, the last entry, the tag and the key ID. Each envelope carries it, and the next write of entries stores it. An idle replica stores it after 0.5 s.
  Both are optional fields, which earlier programs ignore.
- If the read of that head fails, hangs for 1 s or shows corruption, the leader appends to it anyway, and starts a repair.
- One unknown object may follow, because a leader can die during an append. If its reads fail for 1.5 s, the leader starts a generation instead of a suspension, because only a write fences a copy.
  That generation needs no read of the log, so it becomes complete during the outage.
- If the manifest is unreadable too, the suspension would last as long as the outage. After 8 s of that, the leader uploads a snapshot without any read. It cannot compare that snapshot with the previous one, so it checks by
  a listing that the log still continues from its index. Otherwise a paused leader could replace a later snapshot, whose pruning has removed that log.
- A leader whose append the store has rejected sets `IsOvertaken`, which withdraws that allowance from its successors.
- A readable predecessor of the head is proof too. It covers a corrupt head after a power loss, when the stored value is several appends old.
- An unreadable head of a later generation fences the leader if the store's incarnation is that of `OwnHead`. Otherwise it may be another CA's, and costs 15 s as before.

## What the simulation found
`TestCopySeeds` resumes a group beside its copy while reads fail, hang or deny objects, and cuts the power of leaders and of whole groups.

- After a restart, the time of the failed reads before the election made the leader suspend before its first listing.
- An unchecked history defers its generation. It then read the hanging head again, and served for 10 s without fencing the copy (2 of the first 20 seeds). It now starts the generation at the check.
- Denied reads made a leader start a generation every 7 ms; see [that bug](fixes/replication/false-corruption-ended-a-generation.md).

Reading the change again showed a regression: a store that returned after 1.5 to 1.8 s lost its generation, because the outage counted against the first read. `TestRestartOfTheStoreKeepsTheGeneration` shows it.

## Skipping the read was wrong
The first version did not read a known head at all. An independent test of the fix (model-labelled) found two regressions, each of which lost accounts at a later loss of the disks:

1. A leader with a wrong key appended objects under that key, and reported `complete`. The read had been its only check of the key.
2. A head that was really corrupt stayed until the scrub reached it, and the archive counted as complete meanwhile.

The leader now reads first, compares the key ID, and reports a head that it could not read until a snapshot has replaced it. Those repairs first counted towards the doubling of the wait for other repairs, which
failed a seed of `TestUnreadableSeeds`. `TestLeaderWithAnotherKeyChangesNothing` and `TestKnownHeadIsReplacedBeforeTheArchiveIsComplete` show both bugs.

## Cost
- About 60 bytes for each envelope, and about 120 for each write of the log. One more fsync when a group becomes idle.
- A shard's leader sends a deferred release notice when it starts the next append before the next entry. Without that, the followers were two objects behind after pipelined appends.
- If appends take 10 ms or more, the leader stores the head in that case too, with one more fsync. Before that, 1 of 6 restarts of a whole group under load, in a read outage of MinIO, had to wait for the reads.
  With faster appends it does so only once nothing else is pending. An independent test (model-labelled) had killed all replicas 0.1 s after a burst and corrupted the newest two objects, and 2 of 10 rounds needed `recover`.
- A group waits until reads work, instead of 15 s, if its replicas are two or more appends behind. That takes a read outage together with a power loss of all replicas under load, or with a leader that is cut off from its
  followers but not from the store. `recover` ends the wait.

## On real processes
With the scripts that had shown the bugs, once each: the originals acknowledged nothing for 30 s beside the copy's head. After a leader restart in an outage of the log's reads, the longest request took 0.5 s, and a loss of
the disks lost no account. A hanging head was replaced within 6 s.

## What remains
A leader that dies during an append in a read outage still causes a suspension, until the snapshot is stored.

An append whose response is lost in a read outage [stops the group](fixes/replication/retried-append-fenced-its-leader.md) if the S3 client repeats it, and the bucket's ETag does not identify it.

The allowance of one object is a guess. A copy that starts from a disk has acknowledged nothing with its first append, so the guess is safe. A clone of running machines acknowledges with its first. It forks if it
has appended exactly once, and the original's leader has committed an entry and dies before the store has responded.

Two copies that gave up the same unknown head at once both started a generation. A [claim](fixes/replication/simultaneous-copies-forked.md) now decides between them.

The test that found this also found two gaps during a suspension, which are fixed. The loser's next leader ignored the later generation, and a leader never gave up an unknown head while all reads failed.
