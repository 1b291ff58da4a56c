# A reload mixed old and new settings

**Found by** an independent test of the operator's tools (model-labelled), and by one of ACME. A reload that removed `allowed_suffixes` kept the private
validator, which then validated a public name on loopback. A changed `caa_identity` was announced, but not used.

**Cause.** A reload checked the new file, and gave all of it to the role, although parts of the role keep their settings until a restart.

**Fix.** `Node.MergeReloaded` builds the settings that will be in effect and checks those, and the role gets only them. A change from
private to public awaits the restart. Refusing that reload was rejected: a frontend stops issuing after a failed reload of its policy.

**Test.** `TestReloadAppliesNoKeyThatAwaitsARestart`.
