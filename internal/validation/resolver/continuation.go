package resolver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"

	"heliotrope.example/mtca/internal/socketloop"
)

// maxAliasCount bounds the aliases that one lookup follows itself, in addition to those that the resolver follows.
const maxAliasCount = 8

// continueLookup completes a lookup whose UDP response from server was truncated, or ended at an alias.
func (b *batch) continueLookup(server string, lookup *Lookup, answer Answer, err error) {
	if errors.Is(err, errTruncated) {
		lookup.needsTCP.Store(true)
		id := uint16(rand.Uint32())
		response, exchangeErr := b.exchangeTCP(server, appendQuery(nil, id, lookup.question))
		if answer, err = parseResponse(response, id, lookup.question); exchangeErr != nil || errors.Is(err, errUnrelated) {
			lookup.isContinuing.Store(false) // The next retransmission repeats the query (RFC 7766, Section 6.2.4).
			return
		}
		lookup.needsTCP.Store(false)
	}
	if answer.alias != "" {
		answer, err = b.followAlias(lookup, answer)
	}
	if b.ctx.Err() == nil {
		b.finishLookup(lookup, answer, err)
	}
}

// confirmFailure handles SERVFAIL from server, which an overloaded resolver may send too. The failure counts
// against the domain when it is repeated and the resolver's other recursions succeed. Until then the query
// is retransmitted.
func (b *batch) confirmFailure(server string, lookup *Lookup) {
	isRepeated, monitor := lookup.sawFailure.Swap(true), b.client.monitors[server]
	probeDone := monitor.startProbe()
	if !isRepeated {
		return
	}
	go func() {
		if monitor.waitForState(probeDone) != recursionFailing {
			b.finishLookup(lookup, Answer{}, errServerFailure)
		}
	}()
}

// followAlias asks the question of lookup about the name at which partial ends, within the timeout of b.
func (b *batch) followAlias(lookup *Lookup, partial Answer) (Answer, error) {
	if lookup.aliasCount == maxAliasCount {
		return Answer{}, fmt.Errorf("the name leads through more than %d aliases", maxAliasCount)
	}
	next := newLookup(Question{Name: partial.alias, Type: lookup.question.Type})
	next.aliasCount = lookup.aliasCount + 1
	(&batch{client: b.client, servers: b.servers, timeout: b.timeout, lookups: []*Lookup{next}, probesRecursion: true}).run(b.ctx)
	answer, err := next.Wait(b.ctx)
	answer.Authenticated = answer.Authenticated && partial.Authenticated
	return answer, err
}

func (b *batch) exchangeTCP(server string, query []byte) ([]byte, error) {
	conn, err := new(net.Dialer).DialContext(b.ctx, "tcp", server)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer socketloop.CloseAtEnd(b.ctx, conn)()
	if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(query))), query...)); err != nil {
		return nil, err
	}
	var length [2]byte
	if _, err := io.ReadFull(conn, length[:]); err != nil {
		return nil, err
	}
	response := make([]byte, binary.BigEndian.Uint16(length[:]))
	_, err = io.ReadFull(conn, response)
	return response, err
}
