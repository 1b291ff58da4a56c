# An update confused the CAs of a mirror

**Found by** an independent test of the operator's tools (model-labelled). It showed in two ways:

- Retiring the first CA froze the active one on each mirror whose node file no longer listed the first, and no order completed.
- Activating a second CA overwrote another operator's `ca-2.pem`. The mirror dropped that CA's logs, and never cosigned for the new one.

**Cause.** The merge identified a CA by a file name, or the first one by its position.

**Fix.** A name identifies a CA only in an entry that `mtca init` has written. Otherwise the merge compares the ID and key of the certificates. The update fails if a new CA's file name is taken, or if an
unreadable certificate may be that of a CA whose settings change, and [its URLs do not decide that](update-rejected-moved-mirror-certificate.md). An entry that the operator has removed stays removed.

**Tests.** `TestRetirementFreezesOnlyTheRetiredCA`, `TestActivationKeepsTheCertificateOfAnotherOperator`.
