# An activation moved the share of an implicit takeover

**Found by** an independent test of the upgrade (model-labelled), on a cluster whose first CA the third release had retired without shares.

**Cause.** Frontends remember only that there was a takeover, and select the first active CA again at each reload.

**Fix.** A frontend selects the first active CA that has entries, and remembers that CA. One that is activated later has none, so a restarted frontend finds the same.
Storing the result as a share rule was rejected: frontends would write a rule without an operator's command or its audit record, and would need `shard-1` for it.

**Cost.** Until `set-shares` is run, a starting frontend needs the sequencer of each active CA up to that one.

**Test.** `TestActivationMovesNoImplicitShare`.
