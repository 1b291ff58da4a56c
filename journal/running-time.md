# Deletion waits for running time

**Problem.** A step of all wall clocks by 43 days gives every node the same inputs as 43 days without power. Each earlier fix compared one more wall clock, and each left a
case open: [batch records](fixes/revocation/clocks-ahead-deleted-revocations.md), [entries](fixes/storage/clocks-ahead-pruned-entries.md), and [full disks](fixes/storage/all-disks-full-never-pruned.md), which the second clock itself caused.
Shards had the same bug without a known issue. Their expiry clock could run at twice the real rate, or faster with changes of leader, and a record from a clock that was behind
was deleted early by that offset.

**Decision.** One type, `retention.Timeline`, records at which running time a position existed. The positions are serial numbers on the sequencer, Unix times on a shard,
and indexes in a tile store. A deletion needs the wall clock and the timeline.

It replaces six rules: the frontend's clock as a second bound, the delay of 24 landmarks with its cap for pruning, the separate bound for revocations, the `notBefore` of the
newest entries, that of a longer copy, and the shards' bounded rate. The check for replicas of the first release went with them. Two short functions remain to replay old commands.

| Option | Why not |
|---|---|
| An expiry clock that advances by the running time | Every outage adds to its lag for good. It also trusts the time in a record, which a clock that was behind has written. |
| The running time in each landmark record, and a slot for each segment | Two formats and a third for shards. The file would grow, which a full disk forbids. |
| Taking ages from peers, so that an emptied node prunes with them | A mirror would trust another operator's clock. Not built; such a node needs space for two periods. |
| Deriving the age of old data from its timestamps | Those are the values in doubt. Old data starts at age 0. |
| Giving generated logs an infinite age, so that tests that expect pruning pass unchanged | The wall clock alone would prune them, and hide this bug from every test that uses one. |

**Size.** A timeline has at most 1,000 marks (16 KB), and drops the one whose gap is smallest in relation to its age. Dropping a mark only delays a deletion. With a mark
every 2 hours for 10 years, no period of 10, 42 or 746 days was exceeded by more than 2% and one interval (`TestThinningNeverOverestimatesAnAge`).

**Replicas.** Each replica measures the time since it applied the last running time, and the leader proposes the sum. A stopwatch that kept its own reading when it was higher would
lose no commit latency, but is wrong: a long-running follower would take over and age the marks of a restarted leader at once.

**A sequencer replica on a full disk** must flush its state before it prunes, and cannot. A reserve file was the plan. However, the replica that gets the space first replays and catches up,
and can use it all before the flush; it then has no reserve left. Instead the replica flushes after each landmark that passes a segment, and stores that index beside the ages. Pruning
then needs no space at all. The cost is one flush for each such landmark. In a trial with real processes, all 10 copies were on full tmpfs disks and the sequencer's replicas restarted there.
A step of the wall clocks by 43 days pruned nothing. After the same step of the monotonic clocks every node pruned, and issuance resumed. The second release stayed halted.

**A wrong guess.** The first version gave a segment its age when it was published. Mirrors have no checkpoint for an initial log until the first round, so theirs did not age. The age now starts when the
segment is sealed, and `Open` removes that of truncated entries.

**Consequence.** A log that has stopped is now pruned, while its batch records wait for the next landmark. The copier already accepted records without entries. `AwaitCertified` did not
(`TestEntriesThatArePrunedBeforeTheirRecordsHaveAnOutcome`).

**Tests that changed.** Those that stepped the wall clock and expected a deletion had the inputs of this bug. They now advance the monotonic clock too. The simulation's jumps of 10 days advance only the
wall clock, so its seeds no longer reach a deletion.

**A race in `TestEveryNodeRecoversFromFaultsUnderLoadWithPruning`.** It failed once in CI: an emptied mirror answered 200 instead of 410 for a pruned tile. It can copy that segment from a reader
on an old disk, before the reader prunes it again, and a new copy has no age. That is the design, so the test was wrong. With the race forced, the old test failed with the same message (1 of 1). The test now ages
the new copies before each pruning check, and passed with the forced race and without it (1 of 1 each). The logs of the CI run itself do not prove that it had this cause.

**That change weakened the test** (model-labelled review). It restarted and aged all faulty nodes before the check, so it no longer detected an old disk that loses its age, a node that serves pruned entries
until a restart, or damage of the last round that a restart repairs. Now every undamaged node and every old disk must answer 410 without a restart, and an old disk is never aged. Only new copies are,
and in the last round only those that serve the pruned segment.
