# With an earlier state, the monitor passed `--log-url` to the successor

**Found by** an independent test of the clients' upgrade (model-labelled). If the first CA retired between the last run of the previous release and the first run of this one, every run read the successor
at the retired CA's URL, and exited with 1.

**Cause.** [The URL stays with the CA whose state has its hash](monitor-missed-cas-and-logs.md), and earlier states have none.

**Fix.** If the directory has such a state of a CA that is no longer trusted, the first CA gets an unknown URL only if that serves a checkpoint with its signature. Otherwise it is followed at the URL
in its certificate. A failed probe binds nothing, so the next start repeats it. Giving every unknown URL to the retired CA lost: the operator may already have changed the flag.

**Test.** `TestLogURLOfAnEarlierReleasePassesOnlyToACAThatItServes`.

**Cost.** One request of up to 5 s at each start, while the flag names the retired CA.
