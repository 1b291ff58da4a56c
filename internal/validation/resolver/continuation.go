package resolver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
)

// maxAliasCount bounds the aliases that one lookup follows itself, in addition to those that the resolver follows.
const maxAliasCount = 8

// continueLookup repeats over TCP a query whose UDP response from server was truncated. Retransmissions go on
// meanwhile, and so replace a connection that fails or stalls (RFC 7766, Section 6.2.4).
func (b *batch) continueLookup(server string, lookup *Lookup) {
	id := uint16(rand.Uint32())
	response, err := b.exchangeTCP(server, appendQuery(nil, id, lookup.question))
	if err != nil {
		return
	}
	if answer, err := parseResponse(response, id, lookup.question); !errors.Is(err, errUnrelated) && !errors.Is(err, errTruncated) {
		lookup.setNeedsTCP(false)
		b.handleResult(server, lookup, answer, err)
	}
}

// followAlias asks the question of lookup about the name at which partial ends, within the timeout of b.
func (b *batch) followAlias(lookup *Lookup, partial Answer) (Answer, error) {
	if lookup.aliasCount == maxAliasCount {
		return Answer{}, fmt.Errorf("the name leads through more than %d aliases", maxAliasCount)
	}
	next := newLookup(Question{Name: partial.alias, Type: lookup.question.Type})
	next.parent = lookup
	next.controlStart = lookup.controlStart
	next.aliasCount = lookup.aliasCount + 1
	continuation := b.client.newBatch(b.ctx, b.servers, b.timeout, []*Lookup{next})
	continuation.isProbe = b.isProbe
	continuation.run()
	<-next.done
	answer := next.answer
	answer.Authenticated, answer.TTL = answer.Authenticated && partial.Authenticated, max(answer.TTL, partial.TTL)
	return answer, next.err
}

func (b *batch) exchangeTCP(server string, query []byte) ([]byte, error) {
	conn, closeConn, err := b.dialServer("tcp", server)
	if err != nil {
		return nil, err
	}
	defer closeConn()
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
