# A deactivated authorization could revoke after a shard's restore

**Found by** an independent check of recorded histories (model-labelled). An account deactivated its authorization after the backup. After the restore, it revoked another account's certificate for that name.

**Cause.** Reuse and finalization reject an authorization from before an override, but the check for a revocation did not.

**Fix.** The rule is now in `confirmControl`, which reuse and revocation share. After a restore, an account must validate a name again to revoke another account's certificate.

**Wrong at first.** The index names only the latest validation, so completing an order from the backup hid a newer valid authorization. The look-up now skips such validations.

**Test.** `TestAuthorizationFromBeforeAShardRestorePermitsNoRevocation`.
