# A late entry of an abandoned log was not revoked

- **Found by** an independent test of restores (model-labelled).
- **Symptom.** An entry was sealed, and first signed 10 hours later, after `next-log --abandon`. Its order was invalid, but no CRL listed it.
- **Cause.** The deadline check covered only the current log. No certificate can be built, because no published subtree signature and no landmark covers the entry.
- **Fix.** Before the leader publishes abandoned entries, it compares their deadlines with the earliest cosignature, and revokes one range from the first to the last late run.
  Single revocations would never be deleted, because only landmarks expire them.
- **Open.** A run is exempt if it precedes an override, or its deadline is at most a day after the end of the last halt. Without that exemption, an abandonment
  after a restore revoked a delivered certificate in a test. No stored field tells which entries of a closed log a lost history may have delivered.
- **Cost.** One permanent range for each such log. It also covers invalid orders that were signed in time and cosigned late. At the limit of ranges, the entries are published without it.
- **Tests.** `TestLateEntryOfAnAbandonedLogIsRevoked`, `TestAbandonmentAfterARestoreRevokesNoDeliveredCertificate`, `TestKnownIssueLateEntryThatIsAbandonedAfterAHaltIsNotRevoked`.
