// Package mtctls uses Merkle Tree Certificates with crypto/tls.
//
// A server loads its standalone and landmark-relative certificates into a
// Selector, which picks one for each client from the trust_anchors extension
// (draft-ietf-tls-trust-anchor-ids). A client verifies either form with a
// Dialer or, unless the server uses OpenSSL, with NewClientConfig.
//
// crypto/tls can neither send that extension nor pass its contents to a server.
// A server therefore accepts connections through NewListener, which records the
// ClientHello. A Dialer sends the extension with uTLS; a crypto/tls client
// uses the nonstandard AppendTrustAnchorProtocols. A server cannot confirm the
// extension in its own messages, and sees only the outer ClientHello of
// Encrypted Client Hello. A client that signals nothing gets the standalone form.
//
// crypto/tls does not tell a callback which tls.Config a connection uses. A clone
// of a client's configuration is therefore verified at the original's Time, and
// for the original's ServerName if that is an IP address, until ConfigureClient
// is called on the clone.
package mtctls
