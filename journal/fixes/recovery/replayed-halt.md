# After a restore, one crash of the leader stopped issuance while a mirror was down

- **Found by** an independent test of restores and overrides (model-labelled).
- **Symptom.** The restarted leader waited for every mirror, although both followers were continuous.
- **Cause.** The replay of its Raft log applied the old halt again, which marks a loss as suspected.
- **Fix.** A later CRL record, which only a leader with a verified history commits, clears the suspicion.
- **Test.** `TestReplayedHaltNeedsNoResponseFromEveryMirror`.
