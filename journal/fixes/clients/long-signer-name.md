# A long name of an unknown signer

A review of the specifications (model-labelled) listed it, and an independent test of the clients reproduced it: a signature line with a
256-byte name made a valid checkpoint malformed.

**Cause.** The limit of tlog-cosignature was applied to every line, but signed-note has none. **Fix.** It applies only to origins.

**Test.** `TestUnknownSignerMayHaveALongName`.
