# No landmark was allocated during a bucket outage

**Found by** an independent test of the stored records (model-labelled), with `local_mib = 0`.

**Cause.** A landmark's hashes need the segment in which the previous one ends. [Readers kept it](landmark-needs-bucket.md), but sequencer replicas archived it.

**Fix.** A replica keeps that segment too. It takes the landmark from its status, or from the flush that precedes archiving, because the status lags after a start.

**Cost.** One more local segment.

**Test.** `TestNextLandmarkIsVerifiableWithoutTheArchive`.
