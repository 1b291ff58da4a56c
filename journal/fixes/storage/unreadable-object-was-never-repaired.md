# An unreadable object was never repaired

- **Found by** an independent test of the clients and connectors (model-labelled).
- **Symptom.** After one bit flipped on MinIO's disk, a third of a segment's bundles got 503 for good, and the mirror was healthy.
- **Cause.** MinIO detects the corruption and sends no data, which looks like an outage.
- **Fix.** The store remembers the failed range. If that fails three more times, each between successful reads of an adjacent object, the segment is repaired.
- **Failed attempt.** It first counted as corrupt, which stops a mirror's cosignatures. An independent test then stopped all issuance with an outage of one segment's objects.
- **Rejected.** A missing key as the proof that the bucket works: a service that has lost its disks may still respond with 404.
- **Cost.** Up to 7 requests after a failed read. A bucket that fails at random can cause a needless repair. An object that nobody reads is checked only at its first byte.
- **Tests.** `TestUnreadableObjectIsRepairedUnlessTheArchiveIsDown`, `TestUnreadableObjectWithoutASourceStopsNoCosignature`.
