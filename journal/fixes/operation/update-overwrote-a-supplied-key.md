# `init --update` overwrote the operator's TLS key

- **Found by** an independent test of plain use (model-labelled).
- **Symptom.** A supplied `public.pem` and `public.key` were replaced when the node's URL changed to `https`.
- **Cause.** Only a change of the host checked who had issued the certificate.
- **Fix.** A change of the scheme generates the files only if the key is missing, or they were generated. The first version still replaced a key without a certificate. It has no cost.
- **Test.** `TestChangeToHTTPSKeepsASuppliedKey`.
