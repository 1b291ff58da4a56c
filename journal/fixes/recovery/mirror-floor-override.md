# A mirror cosigned a smaller tree after an override for another log

- **Found by** a review of the documents' limits, and reproduced by an independent test of the storage (model-labelled).
- **Symptom.** After `override-floor` for log 1, a mirror on an old disk cosigned size 300 of log 2, after size 600.
- **Cause.** The override applied to all logs. With `floor_from_checkpoint`, the floor also ignored silent peers and pending
  checkpoints.
- **Fix.** On a mirror, `override-floor` needs `--origin`. With `floor_from_checkpoint`, the floor includes the pending checkpoint
  of every peer and of the mirror itself.
- **Cost.** With `floor_from_checkpoint`, a restarted mirror waits for all of its peers.
- **Test.** `TestOverrideFloorAppliesOnlyToNamedLogs`, `TestFloorFromCheckpointIncludesEveryPendingCheckpoint`.
