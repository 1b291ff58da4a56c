# `revoke --reason keyCompromise` stopped at its first certificate

**Found by** an independent test of the operator's tools (model-labelled). While another CA was down, the command revoked one certificate, reported 0, and never reached the second.

**Cause.** "Revoked, but the key is not copied" was an error of the same class as an unavailable sequencer.

**Fix.** For an operator it is a result. The command continues, and exits with 1 at the end. It costs nothing.

**Test.** `TestOperatorRevokesEveryCompromisedCertificateWhileAnotherCAIsDown`.
