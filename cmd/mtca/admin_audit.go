package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// sortedRecordCount is the number of records that are held in memory, to sort them and to drop duplicates.
const sortedRecordCount = 100_000

type auditCommand struct {
	nodeFlags
	Name    string     `placeholder:"NAME" help:"Only records of this DNS name, wildcard name or IP address."`
	Domain  string     `placeholder:"DOMAIN" help:"Only records of this domain, of all names below it, and of a wildcard that covers it."`
	Method  []string   `placeholder:"METHOD" enum:"http-01,dns-01,tls-alpn-01,dns-account-01,dns-persist-01" help:"Only validations by one of these methods, and the certificates that rely on them; repeatable."`
	Address string     `placeholder:"ADDRESS" help:"Only records of requests from this IP address, or from a range such as 192.0.2.0/24."`
	Account string     `placeholder:"ACCOUNT" help:"Only records of this account: its URL or ID."`
	Order   string     `placeholder:"ORDER" help:"Only records of this order: its URL or ID."`
	Serial  serialFlag `placeholder:"SERIAL" help:"Only records of this certificate, of its order, and of the validations that it reused."`
	Event   []string   `placeholder:"EVENT" help:"Only these events, such as validation-failed, or admin for all that start with it; repeatable."`
	Since   timeFlag   `placeholder:"TIME" help:"Only records from this time on: 2027-01-31, which is UTC, or 2027-01-31T12:00:00Z."`
	Until   timeFlag   `placeholder:"TIME" help:"Only records before this time."`
	Shard   []uint16   `placeholder:"NUMBER" help:"Ask only these shards, numbered from 1; repeatable."`
	JSON    bool       `name:"json" help:"Print one JSON object per line."`
}

func (auditCommand) Help() string {
	return `The node is any frontend. Without a selection the command exports all records. If a shard does not answer,
it prints the records of the others and exits with 1. docs/operation/audit.md lists the events.
A serial number is LOG/INDEX, such as 1/42, or hexadecimal as openssl prints it. With several CAs it needs --ca.

Examples:
  mtca admin audit --config /etc/mtca/frontend-1/node.toml --name www.example.com
  mtca admin audit --config /etc/mtca/frontend-1/node.toml --domain example.com --method http-01 --event certificate-issued --since 2027-01-01 --json`
}

// timeFlag is a time in Unix seconds, or 0 if it is absent.
type timeFlag int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *timeFlag) UnmarshalText(text []byte) error {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if parsed, err := time.Parse(layout, string(text)); err == nil {
			*f = timeFlag(max(parsed.Unix(), 1))
			return nil
		}
	}
	return fmt.Errorf("%q is not a time such as 2027-01-31 or 2027-01-31T12:00:00Z", text)
}

// normalizeQueriedName accepts an invalid name too, because a rejected request may have had it.
func normalizeQueriedName(name string) string {
	name = strings.TrimSpace(name)
	if address, err := netip.ParseAddr(name); err == nil {
		return address.Unmap().String()
	}
	base := strings.TrimPrefix(name, "*.")
	if normalized, err := verify.NormalizeName(base); err == nil {
		return strings.TrimSuffix(name, base) + normalized
	}
	return strings.ToLower(name)
}

func (c *auditCommand) parseQuery() (query audit.Query, err error) {
	query.Since, query.Until, query.Serial = int64(c.Since), int64(c.Until), c.Serial.Serial
	if c.Until != 0 && c.Since >= c.Until {
		return query, errors.New("--since is not before --until")
	}
	query.Name = normalizeQueriedName(c.Name)
	if c.Domain != "" {
		if query.Domain, err = profile.NormalizeBlockedName(strings.TrimSpace(c.Domain)); err != nil || strings.Contains(query.Domain, "/") {
			return query, fmt.Errorf("--domain %q is not a domain name", c.Domain)
		}
	}
	for _, method := range c.Method {
		query.Methods |= audit.NewMethodSet(acme.ChallengeType(method))
	}
	if c.Address != "" {
		normalized, _ := profile.NormalizeBlockedName(strings.TrimSpace(c.Address)) // After an error, ParsePrefix fails too.
		network, err := netip.ParsePrefix(normalized)
		if err != nil {
			return query, fmt.Errorf("--address %q is neither an IP address nor a range such as 192.0.2.0/24", c.Address)
		}
		query.Network, query.NetworkBitCount = network.Addr().AsSlice(), uint8(network.Bits())
	}
	if c.Account != "" {
		id, err := shardapi.ParseAccountReference(c.Account)
		if query.Account = id[:]; err != nil {
			return query, fmt.Errorf("--account: %w", err)
		}
	}
	if c.Order != "" {
		id, ok := shardapi.ParseOrderID(path.Base(c.Order))
		if query.Order = id[:]; !ok {
			return query, fmt.Errorf("--order %q is not the URL or ID of an order", c.Order)
		}
	}
	for _, name := range c.Event {
		kinds, err := audit.ParseKinds(name)
		if err != nil {
			return query, err
		}
		query.Kinds = append(query.Kinds, kinds...)
	}
	return query, nil
}

func (c *auditCommand) Run(ctx context.Context) error {
	query, err := c.parseQuery()
	if err != nil {
		return usageError{err}
	}
	client, err := config.NewAdminClient(c.Config)
	if err != nil {
		return err
	}
	scope, err := frontend.GetAuditScope.Call(ctx, client, &admin.Empty{})
	if err != nil {
		return err
	}
	search := &auditSearch{client: client, caIDs: scope.CAIDs, output: os.Stdout, isJSON: c.JSON, records: map[string]foundRecord{}}
	if query.CANumber, err = c.selectCA(scope); err != nil {
		return usageError{err}
	}
	if search.shards, err = c.selectShards(scope); err != nil {
		return usageError{err}
	}
	if query.Serial == 0 {
		search.collect(ctx, query, nil)
	} else {
		search.collectCertificate(ctx, query)
	}
	if search.print(); search.err == nil && search.printedCount == 0 {
		fmt.Fprintln(os.Stderr, "No record matches.")
	}
	return search.err
}

// selectCA returns the value of audit.Query.CANumber.
func (c *auditCommand) selectCA(scope *frontend.AuditScope) (uint8, error) {
	switch index := slices.Index(scope.CAIDs, c.CA); {
	case index >= 0:
		return audit.EncodeCAIndex(index), nil
	case c.CA != "":
		return 0, fmt.Errorf("--ca %v is not one of the cluster's CAs, %v", c.CA, scope.CAIDs)
	case c.Serial.Serial != 0 && scope.HasSeveralIssuers:
		return 0, errors.New("each CA of this cluster has its own serial numbers; name the issuer with --ca")
	}
	return 0, nil
}

// selectShards returns the indexes of the shards that --shard names, or of all if it names none.
func (c *auditCommand) selectShards(scope *frontend.AuditScope) (indexes []uint16, err error) {
	for _, number := range c.Shard {
		if number == 0 || number > scope.ShardCount {
			return nil, fmt.Errorf("the cluster has no shard %d", number)
		}
	}
	for index := range scope.ShardCount {
		if len(c.Shard) == 0 || slices.Contains(c.Shard, index+1) {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

// auditSearch collects the results of queries, and prints them by time.
type auditSearch struct {
	client *admin.Client
	shards []uint16 // those that have not failed
	caIDs  []mtc.TrustAnchorID
	output io.Writer
	isJSON bool
	// records contains the records that are not printed yet, by their ID, or their encoding if they have none.
	records      map[string]foundRecord
	printedCount int
	err          error
}

type foundRecord struct {
	encoded string
	time    int64
	kind    audit.Kind
	// nanosecond is 0 in the trail of certificates, whose records have whole seconds.
	nanosecond, arrival int
}

// compareRecords orders the operations within one second by their finer times, and other records by kind.
func compareRecords(a, b foundRecord) int {
	return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.kind.Trail(), b.kind.Trail()), cmp.Compare(a.nanosecond, b.nanosecond),
		cmp.Compare(a.kind, b.kind), cmp.Compare(a.arrival, b.arrival))
}

// collect asks all shards at once, page by page. It keeps each record unless accept, which may be nil, returns false.
func (s *auditSearch) collect(ctx context.Context, query audit.Query, accept func(*audit.Record) bool) {
	var requests []*frontend.AuditRequest
	for _, shard := range s.shards {
		for trail := range audit.TrailCount {
			if query.Kinds == nil || slices.ContainsFunc(query.Kinds, func(kind audit.Kind) bool { return kind.Trail() == trail }) {
				requests = append(requests, &frontend.AuditRequest{Shard: shard, Find: audit.FindRequest{Query: query, Trail: trail}})
			}
		}
	}
	for len(requests) > 0 && s.output != nil {
		pages, failures := make([]*audit.Page, len(requests)), make([]error, len(requests))
		var calls sync.WaitGroup
		for i, request := range requests {
			calls.Go(func() { pages[i], failures[i] = frontend.FindAudit.Call(ctx, s.client, request) })
		}
		calls.Wait()
		var remaining []*frontend.AuditRequest
		for i, request := range requests {
			if failures[i] == nil {
				failures[i] = s.addPage(pages[i], accept)
			}
			if index := slices.Index(s.shards, request.Shard); failures[i] != nil && index >= 0 {
				s.shards, s.err = slices.Delete(s.shards, index, index+1), errors.Join(s.err, fmt.Errorf("the result is incomplete: %w", failures[i]))
			}
			if failures[i] == nil && pages[i].Next != nil {
				request.Find.Start, remaining = *pages[i].Next, append(remaining, request)
			}
		}
		if requests = remaining; len(s.records) >= sortedRecordCount {
			s.print()
		}
	}
}

func (s *auditSearch) addPage(page *audit.Page, accept func(*audit.Record) bool) error {
	return audit.VisitRecords(page.Records, func(record *audit.Record, encoded []byte) {
		found := foundRecord{encoded: string(encoded), time: record.Time, kind: record.Kind, arrival: len(s.records)}
		key := found.encoded
		if detail := record.NodeDetail; detail != nil && detail.ID != 0 {
			if key = strconv.FormatUint(detail.ID, 16); record.Kind.Trail() == audit.TrailOperations {
				found.nanosecond = detail.Nanosecond
			}
		}
		if _, isDuplicate := s.records[key]; (accept == nil || accept(record)) && !isDuplicate {
			s.records[key] = found
		}
	})
}

// collectCertificate follows a serial number to its order, and that to the validations that it reused.
func (s *auditSearch) collectCertificate(ctx context.Context, query audit.Query) {
	var order []byte
	var names []string
	var reusedOrders [][]byte
	filter := query
	filter.Serial, filter.CANumber = 0, 0
	s.collect(ctx, audit.Query{Serial: query.Serial, CANumber: query.CANumber}, func(record *audit.Record) bool {
		if record.Kind == audit.KindCertificateIssued {
			order, names = record.Order, slices.Clone(record.Names)
		}
		return filter.Matches(record)
	})
	if order == nil {
		return
	}
	s.collect(ctx, audit.Query{Order: order}, func(record *audit.Record) bool {
		if record.OrderDetail != nil {
			reusedOrders = record.OrderDetail.ReusedOrders
		}
		return filter.Matches(record)
	})
	for _, reused := range reusedOrders {
		s.collect(ctx, audit.Query{Order: reused, Kinds: []audit.Kind{audit.KindValidationSucceeded}}, func(record *audit.Record) bool {
			return filter.Matches(record) && slices.ContainsFunc(record.Names, func(name string) bool { return slices.Contains(names, name) })
		})
	}
}

// print writes and forgets the collected records. After an error it sets s.output to nil.
func (s *auditSearch) print() {
	if s.output == nil {
		return
	}
	sorted := slices.SortedFunc(maps.Values(s.records), compareRecords)
	format := (*audit.Entry).AppendLine
	if s.isJSON {
		format = (*audit.Entry).AppendJSON
	}
	writer := bufio.NewWriterSize(s.output, 1<<16)
	for _, next := range sorted {
		_ = audit.VisitRecords([]byte(next.encoded), func(record *audit.Record, _ []byte) { // addPage has decoded it.
			line, err := format(record.Describe(s.caIDs), writer.AvailableBuffer())
			_, _ = writer.Write(line) // Flush returns the error.
			if err != nil {
				s.err = errors.Join(s.err, err)
			}
		})
	}
	s.printedCount += len(sorted)
	clear(s.records)
	if err := writer.Flush(); err != nil {
		s.output, s.err = nil, errors.Join(s.err, err)
	}
}
