# Recoveries that trusted missing evidence

A review of `recover` on real processes found two faults, and the simulation a third. In each, a party that knew nothing counted as agreeing.

## A replica that is down during `--until-index`

The command truncated the logs of the replicas that responded, and exited with 0. The absent one returned with the longest log, was elected, and the same entry halted the group.

| Option | Outcome |
|---|---|
| Append an entry of a new term to each truncated log, so that it outranks the absent one | It needs a replica that holds the last kept entry. After an erasure none does until the replay, and then only the one with the command can join. Rejected on paper. |
| Send the index with the override, and truncate each log that returns | It needs a rule in the restart round, in the vote and in the replay. A backup that stores the index would later truncate a good log. Rejected on paper. |
| **Reject the command while a replica is down** | Chosen. A replacement on an empty disk suffices, and a group of 3 needs that for its restart anyway. |

The archive was a second way back, which the review had not found. It keeps the entry until a leader starts a generation, and a restarted replica
without a leader replays it after 3 s. A replica that has joined with an unapplied override now skips an archive that precedes the override.

## A shard that is rolled back with everything but the mirrors

The sequencer halted, and `recover` took the entries from a mirror. But only batch records say which shard an entry came from, and those were lost with the readers.
So the sequencer reported the old position, the shard found it equal to its own, and served its old accounts. Two end-to-end tests expected exactly that.

| Option | Outcome |
|---|---|
| A warning in the output of `recover` | The shard still serves replaced keys without a decision by the operator. |
| Let all shards claim the restored entries, and suspect them if some remain | Exact for entries, but it needs every shard, and says nothing about a shard that lost only account changes. |
| Suspect a shard only if restored entries lack batch records | Under load that is almost always so. It misses a halt for a revocation or a seal record. |
| **A sequencer that has lost a log confirms no shard state from before its closing** | Chosen. One number in the reply, and one in the shard's state. |

A shard that runs throughout has lost nothing, but would be suspected at its next restart. Its last certified serial number would clear it, unless it is idle. So its leader asks for the
number every 2 s, and stores it. The closed log stores the number of shards, so that one which is added later starts by itself.

The cost: an intact shard whose majority restarts during such an incident needs `recover` too, which fails its open orders and repeats its validations.

## A finalization before the sequencer has responded

One archive seed in 900 gave an order two leaves. Its shard was rolled back together with the archive while the sequencer had no leader. The archive confirmed the old
disks, so the shard finalized that order again, under a later sequence number. The loss was then noticed, but after the override the old epoch's backlog was submitted. A directed test found
worse: the sequence number for the comparison was in one leader's memory, so after a failover the new finalizations hid the loss altogether.

| Option | Outcome |
|---|---|
| Store that sequence number, and submit the later entries as null entries after a loss | Two more stored fields and a rule in the submitter, for orders that can only wait. Rejected on paper. |
| **Finalize nothing until the history is checked** | Chosen. It removed the remembered number. If a shard's majority restarts during an outage of the sequencer, its finalizations get 503 until that ends. |
