# `block` succeeded without a shard that its frontend lacked

**Found by** an independent test of the operator's tools (model-labelled). A frontend returned with its earlier cluster file after a shard was added, or had left standby. `block` on it exited with 0, and
the blocked entries in that shard's backlog were logged and delivered afterwards.

**Cause.** The command stored the rule on the shards of the local cluster file, and waited only for their backlogs.

**Fix.** Once the rule is in effect, the command has the cluster confirm the number of shards, like every other answer that needs all of them. Otherwise it exits with 1 and names the missing shard.
Other rules need no confirmation, because only frontends apply them, and those learn them from the account shards.

**Test.** `TestBlockFailsOnAFrontendThatLacksAShard`.
