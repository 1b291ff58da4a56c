# After `restore-log`, a new certificate was revoked from the start

- **Found by** an independent test of revocation (model-labelled).
- **Symptom.** Another subscriber's certificate was in the CRL with keyCompromise.
- **Cause.** A restored revocation named an entry that no mirror had received, and its index was used again.
- **Fix.** The restore appends null entries up to the last revoked index.
- **Test.** `TestRestoreDoesNotReuseARevokedIndex`.
