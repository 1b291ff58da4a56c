# `set-limit` accepted a subject that no order can have

**Found by** an independent test of incidents (model-labelled), as a lead. It reproduced on real processes: `--subject 'not a name!'` reported that every frontend applies the rule, and the customer kept the usual limit.

**Cause.** The subject was normalized, but normalization only lowers the case and encodes Unicode.

**Fix.** Each name of the subject passes the syntax check of orders. `remove-limit` skips it, so a rule that is stored already can be removed.

**Rejected.** The same check for the overrides of the cluster file: an unused line would then prevent a start after the upgrade.

**Tests.** `TestSubjectWithAnInvalidNameIsAnError`, and a case of `TestRoutineChangesUnderLoad`.
