# A rollback without an override or a halt revoked a delivered certificate

- **Found by** reading (model-labelled), as the limit of [an earlier fix](restore-without-halt-revoked-a-certificate.md). Reproduced on real processes.
- **Symptom.** All replicas and readers returned to disks from the CA's last round, 10 hours later. That round's delivered certificate was revoked as late.
- **Cause.** Only the sequencer's own records counted as evidence of a timely signature, and nothing showed that it had lost some.
- **Fix.** A mirror keeps its first cosignature on a checkpoint, whose timestamp follows the CA's signature. Without a halt, no later entry has replaced that checkpoint.
  The rollback check fetches these anyway, so a run that a quorum cosigned in time is not late. Earlier notes had looked only at the CA's timestamp, which is that of the seal.
- **Rejected.** Fewer mirrors: two may sign anything, or have wrong clocks. Uploading a checkpoint only after its late entries are revoked, so that any mirror's copy is
  evidence: the same rollback would then lose that revocation.
- **Open.** Without such a quorum the certificate is still revoked. If the mirrors were rolled back too, every disk is as after a power cut before the signature, where the entry
  must be revoked, so no fix exists. The same holds if they were down until after the deadline. One or two timely cosignatures are ignored by choice.
- **Cost.** A new leader with an open round verifies one signature per mirror. If some mirrors cosigned in time and others are silent, a revocation and its round wait up to 10 s.
- **Gain.** After a long power cut between the cosignatures and the batch record, the orders become valid.
- **Tests.** `TestRollbackWithoutAnOverrideRevokesNoDeliveredCertificate`, `TestKnownIssueRollbackWithoutCosignaturesRevokesADeliveredCertificate`.
