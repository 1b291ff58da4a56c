# `mtca request` kept damaged certificate properties

**Found by** an independent test of the clients (model-labelled).

**Symptom.** After one changed bit in the first PEM block of `landmark.pem`, the command reported a current certificate, and the TLS server could not start.

**Cause.** The checksum in `order.json` covered only the certificate.

**Fix.** It covers the properties too. A hash of the whole file would order a new certificate after each change of line endings, so it uses the
decoded blocks, and `standalone.pem` may lack its properties.

**Test.** `TestCertificateWithCorruptPropertiesIsReplaced`.
