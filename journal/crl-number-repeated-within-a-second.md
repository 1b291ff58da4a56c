# A restored sequencer gave one CRL number two contents

- **Found by** seed 1700000081 of the simulation's recoveries.
- **Symptom.** All replicas returned with old disks within one second, and the new leader signed another revocation list with the last one's number.
- **Cause.** The number's lower bound was the time in whole seconds, times 1,000. No reader had the lost list.
- **Fix.** The leader proposes the time in milliseconds, as the manual says. It costs nothing.
- **Test.** `TestRestoresWithinOneSecondRepeatNoCRLNumber`.
