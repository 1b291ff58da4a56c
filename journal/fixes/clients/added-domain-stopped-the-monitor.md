# An added domain stopped the monitor of a pruned log

**Found by** an independent test over simulated months (model-labelled). After pruning had passed `--start-index`, one run with another `--watch`
reported `withheld_tile` for every source, and no certificate for any domain. Removing the flag did not help.

**Cause.** A new domain restarts the audit and erased its position. The audit then stayed at the first pruned bundle.

**Fix.** The state keeps each source's earlier position. Below it, missing entries that have expired are skipped with a `gap` event, up to the first
bundle that a binary search finds. Unexpired entries, and those beyond that position, are still `withheld_tile`.

**Rejected.** Skipping all expired entries: up to 35 days of them are still served, and may name the new domain.

**Mistake.** The first fix let a source that skips raise the shared `ReportedSize`. Another independent test (model-labelled) showed that one pruned
mirror then hid a certificate that five sources served. Within a restarted audit, a finding is now dropped only if this process has searched its entry.

**Cost.** The optional member `previous_size` in `state.json`. The run that skips exits with 1. A source that reads the range of a restarted
audit in a later run repeats its certificates.

**Tests.** `TestAddedDomainSkipsOnlyAuditedEntriesThatAreExpiredAndPruned`, `TestPrunedSourceHidesNoCertificateThatAnotherServes`.
