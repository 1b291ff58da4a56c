# An entry of a closed log had no record of its issuance

**Found by** an independent test of the operator's tools (model-labelled). `recover --close-log` ended a log whose last entry the CA had signed, but no quorum of mirrors. That entry was published
unrevoked, and the audit trail had only `issuance-refused`.

**Cause.** The [earlier fix](logged-certificate-recorded-as-refused.md) sent the logged hashes of revoked and expired entries, but not those of abandoned ones.

**Fix.** The sequencer sends them for abandoned entries up to the closed log's last seal. Later entries are never published, and keep their single record. The tester's script passes.

**Cost.** The outcome of such an entry now needs its tile, as that of a certified entry does.

**Test.** `TestAbandonedEntriesWithASealAreReportedAsLogged`.
