# A stopped, replaced machine was reported as running

**Found by** an independent test of the operator's tools (model-labelled). Until the new machine started, every peer warned that it "rejects a running node".

**Cause.** Every 2 s, a client authorized the certificate of its last connection, even after that had ended, and each rejection renewed the warning.

**Fix.** It skips an ended connection.

**Test.** `TestEndedConnectionIsNotAuthorizedAgain`.
