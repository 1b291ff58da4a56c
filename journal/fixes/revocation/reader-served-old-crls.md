# A reader on an old disk served a CRL without an acknowledged revocation

**Found by** an independent test of the stored records (model-labelled), first in a recorded history for under 1 s, and then for the whole outage of 3 mirrors.

**Cause.** A new leader signed no CRLs before a quorum of mirrors had answered. To bridge that time, a restarted reader served the set on its disk, whatever its age.

**Fix.** A reader serves its stored set only if the leader announces that number. The leader signs CRLs as soon as it signs
[the revocation list](../mirrors/revocation-list-without-mirrors.md), so nothing needs bridging. Storing which events a set covers was rejected: its number could still go back.

**Cost.** A reader that restarts while a new leader's clock is unconfirmed answers 503 for CRLs.

**Test.** `TestReaderServesNoOutdatedCRLsOfAnEarlierLeaderWithoutMirrors`. `TestReaderWithoutCRLsIsNotReady` had used the leader's wait for its setup, and now tests the status directly.
