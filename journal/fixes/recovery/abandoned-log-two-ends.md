# Readers and mirrors ended an abandoned log on different checkpoints

- **Found by** an independent test of the core log (model-labelled).
- **Symptom.** All mirrors cosigned size 4 and the readers stayed at 3, so the monitor reported the CA as lagging from then on.
- **Cause.** The leader uploads a closed log up to its last seal, but published only certified entries.
- **Fix.** Once a quorum has cosigned that seal, the leader commits a batch record without subtree signatures, and readers publish
  it. Its orders stay invalid.
- **Missed at first.** Mirrors with a lost pending checkpoint refuse the upload of that seal. The leader now reads their cosignatures.
- **Test.** `TestAbandonedLogEndsAlikeEverywhere`, `TestReadersReachTheMirrorsOfALogWithALostPendingCheckpoint`.
