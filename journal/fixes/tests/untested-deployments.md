# Deployment files and peers that were never run

**Found by** a review of the project's records (model-labelled). No run below showed a bug.

| Subject | Result |
|---|---|
| `deploy/systemd` | 14 nodes ran from the unit under systemd 252, in an emulated Debian 12 machine. They issued, reloaded, restarted and returned after SIGKILL, and a reader bound port 80. |
| An archive other than SeaweedFS | The tests of `s3archive`, `TestSegmentsAreArchivedAndThenPruned` and `TestEveryNodeRecoversFromCrashesWhileTheBucketFails` pass against MinIO 2025-01-20. |
| `deploy/Dockerfile`, `deploy/kubernetes` | Not run: no container engine was available. |
| The real Debian weak keys | Not run. |
| Sunlight, cactus | Not repeated. Sunlight did not build, because a version of one dependency was unavailable. Reading it showed [one bug](../mirrors/bucket-mirror-blocked-start.md). |
