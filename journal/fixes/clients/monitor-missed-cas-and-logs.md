# The monitor missed certificates, and accepted stale revocations

**Found by** an independent test of the clients (model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A running monitor missed a new CA. | It read the trust file once. | It reads it every second, saves its state, and continues with the new one. | `TestRunReportsAnUnusableTrustFileAndEndsAtAChange`, `TestClientsKeepRunningThroughEveryChangeOfTheCA` |
| After a retirement, `--start-index` skipped the whole next log. | The options and the state directory belonged to a position. | Each state records its CA and options. An index beyond the log is a problem. | `TestOptionsAndStateStayWithARetiredCA` |
| A listed log that got 404 was ignored. | It counted as unused. | A listed log is in use, even before its first landmark. | `TestListedLogThatNoSourceServesIsAProblem` |
| A list that was 5 days old passed. | The unsigned `Date` field corrected the clock without a bound. | The local clock alone decides on age, in both directions. | `TestOnlyTheLocalClockDecidesWhetherTheListIsCurrent` |
| A further CA's pruned log blamed every source. | Only `--start-index` skipped pruned entries. | Entries with status 410 below an expired, signed landmark are skipped with a `gap` event. | `TestPrunedLogNeedsNoStartIndex`, `TestPrunedCheckpointNeedsNoStartIndex` |
| A landmark that no client could obtain counted as checked. | Only corrupt data was reported. | Every failure is, after three attempts. | `TestLandmarkThatNoRefreshObtainsIsAProblem` |

An option for each CA would have needed a new command line at each key change. A monitor whose clock is over 2 hours off now reports a problem, as a
relying party does. After a change of the trust file, a continuing problem is reported again.
