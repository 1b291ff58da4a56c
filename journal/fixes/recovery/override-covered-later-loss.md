# An override gave up the data that it was meant to keep

**Found by** an independent test of the operator's tools (model-labelled). In each case `override-floor` succeeded, and the shard became ready without some or all of its data.

| How it showed | Cause | Fix |
|---|---|---|
| A backup had one flipped bit in a table. The export of the snapshot found it, and the two empty replicas elected a leader. | The command verified only what the start had read, and its pending override then accepted the loss of the restored replica itself. | The command first verifies every table. The override of a replica with a damaged state counts for nothing. |
| The survivor was paused for 5 s while two overridden, empty replicas copied it. | An override let all later rounds of the restart rule omit silent peers, and lower the floor. | An override counts only for the round that first sees it. To lower that floor after a further silence or the loss of a majority takes another. |
| A backup had a damaged `owner.json`, or a damaged or missing log segment. | The start treats those as an empty or old disk, which is safe only while other replicas have the data. | The replica remembers that until it is ready. The command fails once and names the damage. |

**Cost.** The command reads the whole state database. The start still cuts a damaged last segment, so the operator must unpack the backup again, and a second start forgets the damage.

**Tests.** `TestOverrideDoesNotGiveUpAReplicaThatFindsCorruptionLater`, `TestOverrideDoesNotGiveUpAReplicaThatStopsLater`, `TestCorruptBackupFailsTheCheckBeforeAnOverride`.
