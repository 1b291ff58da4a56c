# Recovery deleted the only copy

Independent tests of the log and of the operator's tools (model-labelled) found both on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A copy that dropped empty files made every replica delete its state database. | Without a marker, every generation counted as obsolete. Log segments before a gap were deleted as early. | Data without a marker is damaged. Obsolete files are deleted only after the others have been read. | `TestMissingFileOnAllReplicasDeletesNothing` |
| `override-floor` on a half-unpacked backup gave a ready, empty shard. | The override also lifted the wait before a damaged disk is discarded, and the command had no result. | The command fails on such a replica, and otherwise returns once the override is durable. Damaged data that may predate an override is renamed. | `TestOverrideKeepsIncompleteBackup` |

Cost: if every replica is damaged, the operator must move a data directory away before the group can start empty.
