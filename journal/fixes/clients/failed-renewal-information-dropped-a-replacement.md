# A failed request for renewal information kept a revoked certificate

**Found by** an independent test of the clients (model-labelled). Both readers failed while a proxy replaced a certificate with a compromised key, for longer than `--timeout`. The proxy then served the revoked
certificate for an hour, and ordered another one.

**Cause.** Without renewal information, a certificate was current until half of its lifetime, whatever the previous attempt had read. A current certificate ends the wait for an issued replacement, and the next
order waits an hour after the last.

**Fix.** The process keeps the renewal time from the last response for that certificate, and whether it may still be served. Both apply while the request fails. Keeping only an unsaved order would have left the
same mistake after a failed one. A new order still omits `replaces` then, because the CA needs a reader for that field.

**Test.** `TestFailureOfRenewalInformationKeepsARevokedCertificateDue`.
