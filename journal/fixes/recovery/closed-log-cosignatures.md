# A closed log after the replacement of a mirror

An independent test of the clients (model-labelled) found it. After `next-log` and a later replacement, no new client could
create a snapshot, and the monitor reported `invalid_checkpoint` permanently.

**Cause.** A checkpoint kept only the minimal quorum of its round, which the new policy no longer accepted. An idle log had the same
fault. The failure of the log in the client's URL also ended the refresh, so one that was abandoned after a restore blocked it too.

**Fix.** The leader already uploads each last checkpoint to all mirrors. If the published note lacks a quorum of a current policy, it adds
their cosignatures, and readers merge and store them. A Raft command for that would have been unknown to replicas of the release during an upgrade.
In the client, a log's failure is a warning once a later log answers. The failure of the newest known log is now always an error: at the
URL of log 1, a fork of log 2 had been a warning.

**Cost.** Up to 3.3 KB per mirror on such a checkpoint.

**Tests.** `TestLastCheckpointsSatisfyALaterPolicy`, `TestClosedLogDoesNotBlockLaterLogs`, `TestForkOfTheCurrentLogFailsAtTheURLOfAnEarlierOne`.
