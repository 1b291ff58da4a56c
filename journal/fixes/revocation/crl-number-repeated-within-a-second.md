# A restored sequencer gave one CRL number two contents

- **Found by** seed 1700000081 of the simulation's recoveries.
- **Symptom.** All replicas returned with old disks within one second, and the new leader signed another revocation list with the last one's number.
- **Cause.** The number's lower bound was the time in whole seconds, times 1,000. No reader had the lost list.
- **Fix.** A leader without a continuous majority proposes the time in milliseconds for its first number. It costs nothing.
- **Failed attempt.** Proposing it always broke the upgrade, as an independent test (model-labelled) found. The first release ignores the proposal, so after a handover
  within one second its leader used a lower number, and readers omitted a revocation.
- **Tests.** `TestRestoresWithinOneSecondRepeatNoCRLNumber`, `TestLeaderChangeProposesNoCRLNumber`.
