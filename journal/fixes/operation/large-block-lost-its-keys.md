# The audit trail omitted the keys of a large `block`

**Found by** an independent test of incidents (model-labelled), by reading. With 1,100 keys in one command, the later ones were in no record.

**Cause.** A record keeps 64 KiB of the request. Names are also subjects, which continue in further records, but key hashes were not.

**Fix.** They are subjects too, in `names`. A field of their own would have changed the stored records, and a hash is longer than a label, so it matches no domain.

**What remains.** Each rule has the comment, so the message of such a command is still truncated.

**Test.** `TestAuditTrailRecordsEveryEvent`.
