# The monitor missed faults, and blamed healthy sources

**Found by** an independent test of the clients (model-labelled); the rate limit by a test against another project's mirror (model-labelled).
The state keeps version 1: its new members are optional.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two signed roots for one size gave no `fork`. | A checkpoint that no source could prove consistent was discarded. | It is stored, and tried again in each pass. | `TestShorterForkIsProvenOnceTheLongerBranchReturns` |
| `--watch 0:0:0:0:0:0:0:1` or `bank.test:443` watched nothing. | Addresses were compared as text, and few characters were refused. | Addresses are parsed, and all else must be a DNS name. | `TestEverySpellingOfAnAddressIsWatched` |
| One run with `--start-index` hid entries from all later runs. | Skipped entries were stored as audited. | The state records the skipped size. A state of the first version cannot tell. | `TestSkippedEntriesAreAuditedWithoutTheStartIndex` |
| Exit code 0, although the CA served nothing of log 2. | Its error was ignored if it came before any mirror's answer. | `--once` asks again after all sources have answered. | `TestLaterLogThatOnlyMirrorsServeIsAProblem` |
| A mirror that had lost audited entries was not reported. | Its size was never compared with the audited size. | It is, in three attempts. The CA is exempt, because one URL may lead to readers that differ by a round. | `TestMirrorThatLostAuditedEntriesIsReportedAndAuditedAgain` |
| A long audit made a healthy source `lagging`. | A checkpoint from before the audit was compared with the time after it. | Lag ends at the request for the checkpoint. | `TestDurationOfTheAuditIsNotLag` |
| After pruning, all sources were blamed and nothing was audited. | The saved checkpoint needed pruned tiles. | At or below `--start-index` that is one `gap`, and the checkpoint is kept in a file. | `TestPrunedCheckpointIsReportedOnceAndKept` |
| Deletion after the audit went unnoticed. | Each part was read once. | Each pass reads one random bundle again. | `TestDeletionAfterTheAuditIsAProblemUnlessTheEntriesHaveExpired` |
| A power loss lost an event in a redirected output. | Only the state was synchronized. | Standard output is synchronized first, if it is a file. | `TestEventsAreFlushedBeforeTheStateIsSaved` |
| Status 429 was reported as `withheld_tile`. | It counted as a failed attempt. | `logclient` obeys `Retry-After`. | `TestRateLimitOnlySlowsTheAudit` |

Two designs for the sample were dropped. Treating only 410 as pruning accuses object stores, which answer 404. Auditing again from a failed
sample would download days of entries after a short outage. The sample costs one bundle per source and pass, so it finds a large deletion
soon and a small one late. `TestWatchedCertificatesAreReportedOnceAcrossRestarts` now allows that one bundle. Landmarks and CRLs are still not audited.
