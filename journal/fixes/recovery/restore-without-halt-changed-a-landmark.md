# A restore without a halt gave a landmark number another size

- **Found by** an independent test of the runbook (model-labelled).
- **Symptom.** A backup from the CA's last round was restored with empty readers. Landmark 2, published with size 4, was allocated again with size 3.
- **Cause.** Only `restore-log` ends a log's landmarks, and no mirror was ahead of the backup. [An earlier fix](restore-without-halt-revoked-a-certificate.md) had copied only its exemption from deadlines.
- **Fix.** The leader halts in that case: a mirror holds uncertified entries from before an override, and a reader lacks the log. `restore-log` then decides both.
- **Cost.** An override during a round, beside an empty reader, needs `restore-log`, and can cost a log number.
- **Limit.** Without an override, or beside readers on old disks, the state looks like a power cut, after which a halt is not acceptable.
- **Test.** `TestOverrideWithoutReadersRevokesNoDeliveredCertificate`.
