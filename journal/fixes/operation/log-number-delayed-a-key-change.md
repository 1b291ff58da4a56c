# A changed log number delayed a key change

**Found by** an independent test of the operator's tools (model-labelled). After `next-log` of the second CA, its `sequencer.log_number` was changed as the runbook says. A later activation of a third CA reloaded without an error,
but `set-shares` failed until the nodes restarted.

**Cause.** A reload treated `further_cas` as one key, and kept all of it if any part needed a restart.

**Fix.** It keeps only the `log` and the `log_number` of a CA that stays active, and applies the rest. The status still lists the key for a restart.

**Test.** `TestChangedLogNumberDelaysNoOtherChangeOfTheCAs`.
