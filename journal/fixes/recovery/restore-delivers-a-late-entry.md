# A restore without the readers can deliver a late entry

- **Found by** an independent test of restores (model-labelled).
- **Symptom.** An entry was in progress in the backups, then signed late and revoked. After the loss of all disks but the mirrors', its order became valid.
- **Cause.** The surviving disks are the same whether the first signature was in time or late: mirrors keep only their last checkpoint, and no revocations.
- **Tried.** Revoking all such entries, which [revoked delivered certificates](restore-revoked-delivered-certificates.md). Failing their orders without a revocation would turn valid orders invalid, and
  anyone could still build the landmark-relative certificate.
- **Also built.** No exemption, and only [the mirrors' cosignature timestamps](rollback-without-override-revoked-a-certificate.md) as evidence. That revokes the late entry. But once the CA had issued
  another certificate after the deadline, it also revoked a delivered one: that round had replaced the evidence. Both histories then leave the same entries and the same last checkpoint,
  so no rule is right for both unless mirrors store more.
- **Test.** `TestKnownIssueRestoreWithoutReadersDeliversALateEntry`.

**Later.** The [WAL archive](../../recovery-without-merging.md) closed this. `TestRestoreWithoutReadersDeliversNoLateEntry` shows it.
