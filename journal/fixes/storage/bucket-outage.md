# A bucket's outage stopped issuance and local tiles

**Found by** an independent test of mirrors and storage (model-labelled).

**Symptom.** With a silent bucket and one lagging mirror, every new sequencer leader blocked its event loop. A restarted mirror
with such a peer did not sign. A gateway's plain 404 made every mirror stop signing. After a restart, reads of archived tiles
kept all local tiles waiting.

**Cause.** The rollback check computed the root of the lagging checkpoint on the loop, and the floor did so under the mirror's
lock. minio-go calls every 404 `NoSuchKey`. The index that separates local from archived reads was only set by `Offload`, and
then to its target, not its result.

**Fix.** The leader compares an archived root off the loop. It waits for the result only above its published size, and halts
whenever a conflict shows. A mirror ignores an archived checkpoint below its own cosigned one. Only an S3 error document proves
that an object is missing. The index comes from the files that exist.

**Rejected.** Waiting off the loop for every archived root: after a restart of all replicas the leader needs every mirror's
answer, so the bucket would still stop issuance.

**Cost.** A leader may issue before it has noticed a fork that a quorum had already cosigned, below an archived segment's end.

**Tests.** `TestLeaderIssuesWithAnUnresponsiveArchiveAndALaggingMirror`, `TestRestartedMirrorSignsWithoutItsArchiveBesideAStalePeer`,
`TestOnlyAnS3ErrorDocumentMeansThatAnObjectIsMissing`, `TestFirstLocalIndexFollowsTheFilesDuringAnOutage`.
