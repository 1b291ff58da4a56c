# A revocation was confirmed although no reader had it

- **Found by** an independent check of recorded histories (model-labelled).
- **Symptom.** While no reader followed, revocations got 200 or "Revoked". A restore of the sequencer then lost them without a warning, although every reader had its disk.
- **Cause.** The frontend ignored the failure of its wait for a reader, and the commands did not wait.
- **Fix.** `revokeCert` gets 503 until a reader has the revocation, also in place of `alreadyRevoked`. `revoke` and `revoke-range` end with the new admin operation `await-reader`, and warn if it fails.
- **Rejected.** A wait for each serial number, which would slow a mass revocation by the distance to the readers. A failure of the command: the revocation is committed, and scripts rely on the exit status.
- **Cost.** Subscribers' revocations get 503 while no reader follows. The commands then take 10 s longer. In one run with a round trip of 700 ms between the nodes, a revocation got 503 instead of 200, probably from this wait.
- **Tests.** `TestRevocationIsConfirmedOnlyOnceAReaderHasIt`, `TestRevocationCommandsWarnIfNoReaderHasTheRevocation`.
