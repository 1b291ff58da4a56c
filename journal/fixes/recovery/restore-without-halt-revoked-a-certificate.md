# A restore without a halt revoked a delivered certificate

- **Found by** an independent test of restores (model-labelled).
- **Symptom.** A backup from the CA's last round was restored 10 hours later with empty readers. That round's delivered certificate was revoked as late.
- **Cause.** Only `restore-log` [exempted the mirrors' entries](restore-revoked-delivered-certificates.md), and no mirror was ahead of the backup.
- **Fix.** An override records the end of the log. If a leader without a continuous majority finds a reader that has restarted, it exempts the entries below that end which a mirror's checkpoint covers.
- **Rejected.** The same without an override: after a mere power cut of all nodes, a late entry could be delivered.
- **Cost.** One field of the state. It missed [a rollback without an override](rollback-without-override-revoked-a-certificate.md), and
  [exempted too much](../replication/restarted-reader-exempted-a-late-entry.md). [A halt](restore-without-halt-changed-a-landmark.md) has replaced it.
- **Test.** `TestOverrideWithoutReadersRevokesNoDeliveredCertificate`.
