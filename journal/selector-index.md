# The selector examined every site's certificates

**Symptom.** `mtctls.Selector` took 7 ms for each handshake of a server with 2,000 sites. It asked `ClientHelloInfo.SupportsCertificate` about every credential,
which builds an error for each other site.

| Sites, with three credentials each | Every credential | Index by name |
|---|---|---|
| 1 | 3.3 to 3.8 µs | 4.4 µs |
| 200 | 1.3 to 1.4 ms | 4.9 to 5.0 µs |
| 2,000 | 12 to 14 ms | 5.4 to 6.4 µs |
| 100,000 | 0.79 to 0.86 s | 8.7 to 9.5 µs |

The index only narrows the candidates to those of the name and of its wildcard. `SupportsCertificate` still decides, so the index cannot select a certificate
that `crypto/x509` would not match.

An index alone leaves one linear case: a hello without a server name fits every certificate, so any client could still cost 100,000 checks. Stopping at the first
certificate of the best rank does not help if the client supports no algorithm of any. Such a client now gets the certificates for the connection's local IP address,
and otherwise those of the newest standalone certificate's names. That also corrected an answer: a server with an IP certificate and a newer one for a DNS name
had sent the latter to clients that connect by address. Likewise, a site with only an expired certificate now sends that one, and not another site's.

**Tests.** `TestSelectorFindsTheSiteOfAName`, `TestWorkOfAHandshakeIsIndependentOfOtherSites`.
