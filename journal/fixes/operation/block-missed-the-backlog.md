# A blocked name or key was certified from a shard's backlog

**Found by** independent tests of the core and of the operator's tools (model-labelled). During an outage of the sequencer or the mirrors, an order was finalized and `block` then returned. After the outage the entry was logged and
delivered. An operator who had searched the log for certificates to revoke had found none.

**Cause.** Only frontends applied the rules, before the finalization. An entry can wait on its shard for 8 hours after that.

**Fix.** Every shard stores the rules, and its leader checks each undecided entry when it builds a run. A blocked entry gets a deadline in the past, so the sequencer logs a null entry, and still recognizes one that it has logged already.
Sending the rules to the sequencer instead would have made `block` need it, during the very outage that matters.

An independent test (model-labelled) then showed that a shard which was down during the block submitted its backlog before a frontend had copied the rules to it. Each probe now carries the frontend's version of the rules, and entries
that are older than a block's duration wait for up to 3 s until a probe has confirmed the shard's. A shard that no frontend reaches for longer still submits them.

**Costs and limits.** A command now exits with 1 while any shard that takes orders is down, not only one with accounts. While any block exists, a leader parses each entry once more. A run that was sent before the block is
still logged, even if a paused sequencer reads it much later, so [`block` waits for its outcome](block-missed-a-sent-run.md). The blocklist files and suspensions do not apply to a backlog: the former are only on frontends, and the orders of a suspended account must continue after its resumption.

**Tests.** `TestBlockAppliesToTheBacklog`, `TestReturningShardWaitsForTheRulesThatItHasMissed`, `TestShardWithoutAccountsStoresTheRules`.
