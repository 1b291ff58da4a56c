# Changing the log's URL

## Problem
Certificates name their CRL below `log.url`, and a CRL covers only the certificates that name its
issuingDistributionPoint. After a change of the URL, every earlier certificate failed `mtca verify --crl`.

## Options
| Option | Result |
|---|---|
| Make the URL fixed | Simplest, but a public CA with an `https` URL, which is now refused, would have no way forward. |
| Allow a change after 7 days without issuance | An outage, and the CA certificate names the first URL for 10 years anyway. |
| Sign a set of CRLs per URL | Readers would have to select by the Host header, which a redirect or a proxy changes. |
| **Name all URLs in one issuingDistributionPoint** | Chosen. RFC 5280, Section 6.3.3 requires only that one name matches. |

No URL ever leaves `log.former_urls`. Dropping one after 7 days would need a trusted record of when the last frontend
restarted, to save about 40 bytes per CRL.

`acme.url` and `acme.caa_identity` stay changeable: no certificate names them, and a change gives errors, not wrong answers.
