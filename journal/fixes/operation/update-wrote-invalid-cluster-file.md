# `init --update` wrote a cluster file that no node accepts

**Found by** an independent test of the operator's tools (model-labelled). With `standby = true` on a shard that holds accounts, the command succeeded. Nodes then
refused the file, and the command refused its own directory.

**Cause.** The file was checked before `ca.account_shard_count` was taken over from the earlier one.

**Fix.** The completed file is checked again before anything is written. This has no cost.

**Test.** `TestUpdateRejectsAStandbyShardThatStoresAccounts`.
