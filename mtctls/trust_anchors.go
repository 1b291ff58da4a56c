package mtctls

import (
	"bytes"
	"crypto/tls"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"heliotrope.example/mtca/mtc"
)

// ExtensionTrustAnchors is the TLS extension type of trust_anchors.
const ExtensionTrustAnchors = 51764

// trustAnchorProtocolPrefix precedes a dotted trust anchor ID in an ALPN entry.
const trustAnchorProtocolPrefix = "mtc-trust-anchor/"

// MarshalTrustAnchors returns the data of a ClientHello's trust_anchors extension.
// verify.Verifier.TrustAnchorIDs provides the IDs.
func MarshalTrustAnchors(ids []mtc.TrustAnchorID) ([]byte, error) {
	var builder cryptobyte.Builder
	builder.AddUint16LengthPrefixed(func(list *cryptobyte.Builder) {
		for _, id := range ids {
			list.AddUint8LengthPrefixed(func(element *cryptobyte.Builder) { element.AddBytes([]byte(id)) })
		}
	})
	return builder.Bytes()
}

// AppendTrustAnchorProtocols appends ALPN entries that request trust anchors from
// a Selector, for tls.Config.NextProtos. No server selects them, and other servers
// ignore them. protocols must already name a real protocol, because a server may
// reject a client with which it has none in common.
func AppendTrustAnchorProtocols(protocols []string, ids []mtc.TrustAnchorID) []string {
	for _, id := range ids {
		protocols = append(protocols, trustAnchorProtocolPrefix+id.String())
	}
	return protocols
}

// readTrustAnchors returns the IDs that a client requests in either way. It
// ignores malformed requests, so that such a client gets the standalone form.
func readTrustAnchors(hello *tls.ClientHelloInfo) []mtc.TrustAnchorID {
	var ids []mtc.TrustAnchorID
	if conn, ok := hello.Conn.(*recordingConn); ok {
		ids = parseTrustAnchors(conn.trustAnchors)
	}
	for _, protocol := range hello.SupportedProtos {
		if text, found := strings.CutPrefix(protocol, trustAnchorProtocolPrefix); found {
			if id, err := mtc.ParseTrustAnchorID(text); err == nil {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// parseTrustAnchors decodes a RequestedTrustAnchorList, or returns nil.
func parseTrustAnchors(data cryptobyte.String) []mtc.TrustAnchorID {
	var list, id cryptobyte.String
	if !data.ReadUint16LengthPrefixed(&list) || !data.Empty() {
		return nil
	}
	var ids []mtc.TrustAnchorID
	for !list.Empty() {
		if !list.ReadUint8LengthPrefixed(&id) || id.Empty() || len(id) > mtc.MaxTrustAnchorIDLength {
			return nil
		}
		ids = append(ids, mtc.TrustAnchorID(id))
	}
	return ids
}

// findTrustAnchorsExtension returns a copy of the extension's data in the body of
// a ClientHello (RFC 8446, Section 4.1.2), or nil.
func findTrustAnchorsExtension(hello cryptobyte.String) []byte {
	const versionAndRandomSize = 2 + 32
	var sessionID, cipherSuites, compressionMethods, extensions, data cryptobyte.String
	if !hello.Skip(versionAndRandomSize) || !hello.ReadUint8LengthPrefixed(&sessionID) ||
		!hello.ReadUint16LengthPrefixed(&cipherSuites) || !hello.ReadUint8LengthPrefixed(&compressionMethods) ||
		!hello.ReadUint16LengthPrefixed(&extensions) {
		return nil
	}
	var extensionType uint16
	for extensions.ReadUint16(&extensionType) && extensions.ReadUint16LengthPrefixed(&data) {
		if extensionType == ExtensionTrustAnchors {
			return bytes.Clone(data)
		}
	}
	return nil
}
