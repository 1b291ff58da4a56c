# After an override, a restarted reader exempted a late entry

- **Found by** reading [an earlier fix](../recovery/restore-without-halt-revoked-a-certificate.md) (model-labelled). Reproduced with real replicas, readers and mirrors in one process.
- **Symptom.** An entry was signed late while the readers were stopped. After a restore without a halt, and their start on intact disks, it was certified and not revoked.
- **Cause.** Any reader that had restarted counted as one that may have lost batch records, which exempts the mirrors' entries from the deadline check.
- **Fix.** Only a reader without the log counts. Beside readers on old disks, [the mirrors' cosignatures](../recovery/rollback-without-override-revoked-a-certificate.md) protect delivered certificates.
- **Cost.** If that evidence is missing too, a restore without a halt beside readers on old disks revokes the last round's certificates. An old disk looks like that of a reader that was stopped.
- **Tests.** `TestOverrideWithRestartedReadersRevokesALateEntry`. `TestOverrideWithoutReadersRevokesNoDeliveredCertificate` has a second case, which only the exemption passes.
