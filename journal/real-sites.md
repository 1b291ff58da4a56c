# Certificates on real sites

Found by independent tests with stock servers and tools (model-labelled).

## The problem
Debian's nginx serves an issued certificate with `@SECLEVEL=0`, but every Go client got `handshake failure`. OpenSSL checks its own
certificate against the client's `signature_algorithms_cert` if that extension is present, and a proof has no code point.
`crypto/tls` always sends it. The validator is such a client, so a site that redirects to HTTPS could not renew.

## Options
| Option | Result |
|---|---|
| A setting of `crypto/tls` | None exists. The extension is sent for TLS 1.2 and later, and no callback runs between it and the alert, so `NewClientConfig` cannot even reword the error. |
| Edit the hello on the wire | The transcript hash would differ. Not tried. |
| A fork of `crypto/tls` | Rejected: it would need every security fix. |
| uTLS alone | Connects to OpenSSL 3.0.19 and 3.6.5, and can send `trust_anchors`. Version 1.8.2 has no ML-DSA, so sites with such a key on a Go server would stop working. |
| zcrypto's `tls` | Read only. It has no ML-DSA either, and is a research library. |
| `crypto/tls` first, then uTLS | Two connections for every OpenSSL server, and no `trust_anchors` for the others. |
| **uTLS first, then `crypto/tls`** | One connection, except for an ML-DSA key or a group that only `crypto/tls` has. |

An ML-DSA key in OpenSSL 3.6.5 fails with both, as expected. It needs ML-DSA in uTLS or a setting in `crypto/tls`.

Both libraries parse the chain with `crypto/x509`. `godebug x509negativeserial=1` admits negative serial numbers; package `mtc` parses
the serial itself, so verification is unchanged. Other certificates that `crypto/x509` refuses still fail a redirect, as in Boulder.

## Recipes
- OpenSSL refuses the certificate with `ca md too weak` above security level 0. GnuTLS and Java refuse a leading
  `CERTIFICATE PROPERTIES` block, so `mtca request` also writes a plain file.
- HAProxy 2.6 loads the certificate before it applies `ciphers`, so `@SECLEVEL=0` on the `bind` line failed. `OPENSSL_CONF` works.
- certbot refuses a hook that starts with `cd`.
- Wrong guess: that nginx takes the security level from the default server of the port. A second server with level 0 works.
- A renewal by the same account reuses the authorization and never meets the redirect. The test renews with a new account and
  reads the evidence.

## What Boulder accepts
From its `va/http.go` and `csr/csr.go`: gzip, any Unicode white space, NULL parameters
for ECDSA, and alternative names that are no ACME identifiers. All are accepted now. Credentials in a redirect and a query of over 2,000 bytes still are not. Boulder reads only the last common name. Kept stricter: an
earlier one that can be an identifier must be in the order too (RFC 8555, Section 7.4). Brotli and Zstandard are not decoded: Boulder does not either, and their windows take
megabytes for each validation. CSRs of Mbed TLS 2.28, GnuTLS 3.7, keytool and OpenSSL pass, except PSS with the longest salt;
Boulder accepts no PSS at all.

## Found on the way
A clone of an `mtctls` configuration was verified for the original's name, not its own.
A challenge's CNAME whose target has an escaped dot in a label counted as a malformed response (`TestAliasesWithEscapedLabels`).

## Cost and tests
`mtca` and `mtctls` now link uTLS. Tests: `TestServerRecipes`, `TestRedirectToHTTPSServers`, `TestHTTPCodingsAndWhiteSpace`,
`TestCSREncodingsOfOtherTools`, `TestCloneIsVerifiedForItsOwnName`.
