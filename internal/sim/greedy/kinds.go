package greedy

import (
	"context"
	"net/netip"
)

// protocol is what a connection negotiates if the server uses TLS.
type protocol string

const (
	protocolTCP   protocol = "" // no handshake
	protocolHTTP1 protocol = "http/1.1"
	protocolHTTP2 protocol = "h2"
)

// kind is one behavior of a client.
type kind struct {
	connectionCount int
	protocol        protocol
	// prepare, if not nil, runs once on an HTTP/1.1 connection of its own.
	prepare func(context.Context, *connection) error
	// run uses one connection, until that fails or it needs another.
	run    func(context.Context, *connection) error
	number byte // selects the source addresses
}

// getAddress returns the address at index, which is below MaxAddressCount, in the kind's part of 127.128.0.0/9.
func (k kind) getAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 128 + k.number, byte((index + 1) >> 8), byte(index + 1)})
}

// listKinds returns the kinds by name.
func listKinds() map[string]kind {
	kinds := map[string]kind{}
	add := func(name string, connectionCount int, protocol protocol, prepare, run func(context.Context, *connection) error) {
		kinds[name] = kind{connectionCount, protocol, prepare, run, byte(len(kinds))}
	}
	add("resets", 4, protocolHTTP2, nil, resetStreams)
	add("revocations", 500, protocolHTTP1, prepareRevocation, repeatPreparedRequest)
	add("large-bodies", 500, protocolHTTP1, registerAccounts(1), postLargeBodies)
	add("polls", 5000, protocolHTTP1, registerAccounts(1), pollOrder)
	add("unread-responses", 400, protocolHTTP2, nil, sendWithoutReading)
	add("zero-window", 400, protocolHTTP2, nil, sendWithZeroWindow)
	add("unknown-accounts", 3000, protocolHTTP1, registerAccounts(1), orderWithUnknownAccounts)
	add("connections", 13750, protocolHTTP1, nil, sendHeadEverySecond)
	add("incomplete-http2", 5000, protocolHTTP2, nil, sendIncompleteStreams)
	add("incomplete-http1", 13000, protocolHTTP1, nil, sendIncompleteBody)
	add("hanging-sites", hangingAccountCount*hangingOrdersPerAccount, protocolHTTP1, prepareHangingSites, validateHangingSites)
	add("partial-bundles", 3000, protocolHTTP1, fetchCheckpoint, fetchPartialBundles)

	add("handshakes", maxConcurrentDials, protocolHTTP1, nil, closeAtOnce)
	add("silent-connections", 15000, protocolTCP, nil, discardInput)
	add("pings", 16, protocolHTTP2, nil, sendPings)
	add("settings", 16, protocolHTTP2, nil, sendSettings)
	add("large-headers", 16, protocolHTTP2, nil, sendLargeHeaders)
	add("pipelining", 16, protocolHTTP1, nil, pipelineRequests)
	add("new-accounts", 1000, protocolHTTP1, fetchDirectory, registerNewAccounts)
	add("large-orders", 1000, protocolHTTP1, registerAccounts(100), createLargeOrders)
	add("key-changes", 500, protocolHTTP1, fetchDirectory, changeKeys)
	add("renewal-info", 3000, protocolHTTP1, fetchDirectory, fetchRenewalInfo)
	add("unread-bundles", 3000, protocolHTTP1, fetchCheckpoint, requestBundlesWithoutReading)
	add("old-downloads", 3000, protocolHTTP1, prepareDownload, repeatDownload)
	add("invalid-csrs", 500, protocolHTTP1, prepareInvalidCSR, repeatFinalization)
	add("failed-validations", 500, protocolHTTP1, registerAccounts(1), failValidations)
	add("checkpoint-replays", 5000, protocolHTTP1, prepareCheckpointReplay, repeatPreparedRequest)
	add("stalled-uploads", 3000, protocolHTTP1, nil, stallUpload)
	add("large-packages", 1000, protocolHTTP1, fetchCheckpoint, uploadLargestPackage)
	return kinds
}
