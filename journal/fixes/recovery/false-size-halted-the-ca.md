# One mirror's false size halted the CA

- **Found by** an independent test of the overrides (model-labelled).
- **Symptom.** A mirror of another implementation reported a false pending size for 3 s, and the CA issued nothing until an operator acted. A false size for a closed log could not be
  dismissed, and in the last log nothing ended the halt.
- **Cause.** Every repeated claim halts. A claim for a closed log opened that log again at once, which deleted the next one from the state.
- **Fix.** A claim for a closed log is a plain halt, and only `recover` without `--dismiss-claim` opens the log again. **The halt itself is open.**
- **Failed attempts.** Both were undone, because a fork is worse than a halt.
  1. A mirror that has cosigned an entry from after the history check rejects every checkpoint of a lost history, and a complete archive should rule out a running copy of the group. So the leader committed that
     the claim was false, and ignored that mirror. An independent test (model-labelled) made the CA sign a second root: a resumed leader still had the status "complete" from before its pause, and ignored
     the true sizes that its copy had uploaded.
  2. The archive had to accept a command after the claim. The next test made the CA sign a second root again: the copy had suspended the archive, which therefore knew nothing of it.
- **Rejected.**
  - Ignoring every claim in a checked history: the mirror may have been down during the check, or a checkpoint may have been in the network.
  - Ending a halt when the mirror withdraws its claim: a mirror that has lost its disk withdraws a true one too.
- **Not tried.** Both forks ignored several mirrors at once. Ignoring at most one would still allow a second root for a size that only one mirror has seen, although that has no certificate.
- **Tests.** `TestClaimForAClosedLogOpensItOnlyInARecovery` and `TestKnownIssueFalseSizeHaltsTheCA`. `TestDelayedCheckpointOfALostHistoryHaltsDespiteACompleteArchive` and
  `TestClaimHaltsIfTheArchiveHasJustBecomeUnreachable` guard a further attempt.
