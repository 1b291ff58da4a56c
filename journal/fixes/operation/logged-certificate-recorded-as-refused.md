# A logged certificate had no record of its issuance

**Found by** an independent test of incidents (model-labelled). A key was reported while its entry waited for the mirrors. Monitors saw that certificate, but the trail had only `issuance-refused`.

**Cause.** The sequencer reported a revoked entry to the shard with a zero hash, like one that is not in the log.

**Fix.** It sends the logged hashes too. If one is the shard's, the shard records `certificate-issued` before `issuance-refused`. So it does for an entry that expired before its outcome was known.

**Cost.** 32 bytes for each entry of a span with a revocation.

**Test.** `TestEachCertificateOfACompromisedKeyHasItsRecords`.
