package quota

import (
	"net/netip"
	"slices"
	"strconv"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/mtc"
)

// This file says which limits apply to which event, and where their counters are.
//
//	accounts_per_address       on the shard of the address
//	orders_per_account         on the shard of the account's URL
//	certificates_per_domain    on the shard of the registered domain
//	certificates_per_name_set  on the shard of the name set's orders
//	failed_validations         on every shard, because failures are rare and every order checks them
//
// A renewal is exempt from the first three, so it needs no shard but its own.

// An order loses its exemption once this many exempt orders for the same purpose, per attemptPeriod, were not finalized.
const (
	renewalAttemptCount     = 3
	replacementAttemptCount = 5
	attemptPeriod           = time.Hour
)

// failureCountTimeout bounds the delay of a failed challenge by a shard that does not respond.
const failureCountTimeout = time.Second

func (e *Event) addBySubject(added quotaRequest, isSeparate bool) {
	e.placeQuotaRequest(added, shardapi.Placement(added.Key), e.settings.AccountShardCount, isSeparate)
}

// PrecedentSearch says how far the search for an order's precedent has come without finding one. It selects how the limits that
// exempt renewals count the order.
type PrecedentSearch uint8

const (
	// SearchComplete means that the order is no renewal.
	SearchComplete PrecedentSearch = iota
	// SearchIncomplete means that a former shard of the order's names has not responded. The charges are provisional.
	SearchIncomplete
	// SearchDiverted means that the shard which the names select is down. The order uses a second allowance.
	SearchDiverted
)

// addUnlessRenewal adds a quota request of order for a limit that exempts renewals.
func (e *Event) addUnlessRenewal(order *shardapi.Order, added quotaRequest, search PrecedentSearch) {
	if search == SearchIncomplete && added.Action == shardapi.ActionCharge {
		added.ProvisionalOrder = new(order.ID)
	}
	e.addBySubject(added, search == SearchDiverted)
}

// NewRegistration returns the event of a new account from address, whose key has thumbprint and the claim previous.
func (l *Limiter) NewRegistration(address netip.Addr, thumbprint shardapi.Thumbprint, previous shardapi.KeyClaim) *Event {
	e := l.newEvent(computeKey(string(thumbprint[:]), string(previous.Account[:]), strconv.FormatUint(previous.Version, 10)), NoShard)
	e.addBySubject(e.newQuotaRequest(AccountsPerAddress, FormatAddress(address), shardapi.ActionCharge, shardapi.ExemptionNone), false)
	return e
}

// NewOrder returns the event of order, and its limits without those fields that describe its history.
func (l *Limiter) NewOrder(order *shardapi.Order, accountURL string, search PrecedentSearch) (*Event, *shardapi.OrderLimits) {
	e, nameSet := l.newEvent(order.ID.GetEventID(), order.ID.Shard()), FormatNameSet(order.Identifiers)
	e.quotaRequests = make([]quotaRequest, 0, len(order.Identifiers)+3)
	for _, identifier := range order.Identifiers {
		failures := e.newQuotaRequest(FailedValidations, FormatValidation(accountURL, identifier), shardapi.ActionCheck, shardapi.ExemptionRevocation)
		e.addFailures(failures, shardapi.PlaceByName(order.Identifiers[0]))
	}
	e.addNameSet(order, e.newQuotaRequest(CertificatesPerNameSet, nameSet, shardapi.ActionCheck, shardapi.ExemptionRevocation))
	perAccount := e.newQuotaRequest(OrdersPerAccount, accountURL, shardapi.ActionCharge, shardapi.ExemptionRenewal)
	e.addUnlessRenewal(order, perAccount, search)
	e.addDomains(order, shardapi.ActionCheck, search)

	limits := &shardapi.OrderLimits{
		QuotaRequests: e.ListOwnQuotaRequests(), MinExemption: e.FindMinExemption(),
		RenewalAttempts: newAttempts(computeKey("renewal", accountURL, nameSet), renewalAttemptCount, attemptPeriod),
		// All shards together allow as many of these as the account's limit.
		TransferAttempts: newAttempts(computeKey("transfer", accountURL), max(perAccount.Count/int64(e.settings.OrderShardCount), 1), perAccount.Period),
	}
	return e, limits
}

// NewReplacement returns the event of order as an exempt replacement for the certificate with caIndex and serial. Its counter is on
// certificateShard, which has issued that certificate, because the names of order may select any shard.
func (l *Limiter) NewReplacement(order shardapi.OrderID, caIndex int, serial mtc.Serial, certificateShard uint16) *Event {
	e := l.newEvent(order.GetEventID(), order.Shard())
	attempts := newAttempts(computeKey("replacement", strconv.Itoa(caIndex), strconv.FormatUint(uint64(serial), 10)), replacementAttemptCount, attemptPeriod)
	e.quotaRequests = []quotaRequest{{QuotaRequest: attempts, shard: certificateShard}}
	return e
}

func newAttempts(key uint64, count int64, period time.Duration) shardapi.QuotaRequest {
	return shardapi.QuotaRequest{Key: key, Count: count, Period: period, Action: shardapi.ActionCharge}
}

// NewCertificate returns the event of the finalization of order, which has exemption.
func (l *Limiter) NewCertificate(order *shardapi.Order, accountURL string, exemption shardapi.Exemption, search PrecedentSearch) *Event {
	e, action := l.newEvent(order.ID.GetEventID(), order.ID.Shard()), shardapi.ActionCharge
	if exemption >= shardapi.ExemptionRevocation {
		action = shardapi.ActionCount
	}
	e.addNameSet(order, e.newQuotaRequest(CertificatesPerNameSet, FormatNameSet(order.Identifiers), action, shardapi.ExemptionNone))
	if exemption == shardapi.ExemptionNone {
		e.addDomains(order, shardapi.ActionCharge, search)
		if order.Exemption == shardapi.ExemptionRevocation { // Its creation was not charged, and its subscriber can revoke at will.
			e.addUnlessRenewal(order, e.newQuotaRequest(OrdersPerAccount, accountURL, shardapi.ActionCharge, shardapi.ExemptionRenewal), search)
		}
	}
	return e
}

// addNameSet also adds the quota request on the name set's earlier shards, for one period after a shard was added.
func (e *Event) addNameSet(order *shardapi.Order, added quotaRequest) {
	placement, shards, firstIndex := shardapi.PlaceByName(order.Identifiers[0]), e.settings.Shards, len(e.quotaRequests)
	e.placeQuotaRequest(added, placement, e.settings.OrderShardCount, false)
	for count := e.settings.OrderShardCount - 1; count >= e.settings.AccountShardCount && shards[count].GetOrderAge() < added.Period; count-- {
		added.shard = placement.SelectShard(count)
		if !shards[added.shard].IsDown() && !slices.ContainsFunc(e.quotaRequests[firstIndex:], func(d quotaRequest) bool { return d.shard == added.shard && d.Key == added.Key }) {
			e.quotaRequests = append(e.quotaRequests, added)
		}
	}
}

func (e *Event) addDomains(order *shardapi.Order, action shardapi.Action, search PrecedentSearch) {
	for _, domain := range ListRegisteredDomains(order.Identifiers) {
		e.addUnlessRenewal(order, e.newQuotaRequest(CertificatesPerDomain, domain, action, shardapi.ExemptionIssuedNames), search)
	}
}

// NewValidation returns the event of the validation of identifier in the authorization id. ApplyRemote reserves one failure
// on the shard of identifier, so that concurrent validations cannot pass the limit.
func (l *Limiter) NewValidation(id shardapi.AuthorizationID, accountURL string, identifier acme.Identifier) *Event {
	e := l.newEvent(id.GetEventID(), NoShard)
	reservation := e.newQuotaRequest(FailedValidations, FormatValidation(accountURL, identifier), shardapi.ActionReserve, shardapi.ExemptionNone)
	reservation.shard, _ = e.settings.SelectShard(shardapi.PlaceByName(identifier), e.settings.OrderShardCount)
	reservation.wasDown = e.settings.Shards[reservation.shard].IsDown()
	e.addFailures(reservation, shardapi.PlaceByName(identifier))
	return e
}

// addFailures adds a quota request of FailedValidations. An added shard is missing the failures from before its start, so for one period
// the account shard that placement selects is checked too.
func (e *Event) addFailures(added quotaRequest, placement shardapi.Placement) {
	e.quotaRequests = append(e.quotaRequests, added)
	if int(added.shard) < e.settings.AccountShardCount || e.settings.Shards[added.shard].GetOrderAge() >= added.Period {
		return
	}
	added.Action, added.shard, added.wasDown = shardapi.ActionCheck, placement.SelectShard(e.settings.AccountShardCount), false
	if !e.settings.Shards[added.shard].IsDown() {
		e.quotaRequests = append(e.quotaRequests, added)
	}
}

// CountFailure counts the event of NewValidation on every shard that responds in time, and so ends its reservation.
func (e *Event) CountFailure() {
	var counts []*quotaRequest
	for shard := range uint16(len(e.settings.Shards)) { // A standby will need the count.
		if !e.settings.Shards[shard].IsDown() {
			count := e.quotaRequests[0]
			count.Action, count.shard = shardapi.ActionCount, shard
			counts = append(counts, &count)
		}
	}
	e.quotaRequests[0].isSent = false
	results := make(chan struct{}, len(counts))
	// The calls continue after the timeout, so a shard that is changing its leader still counts the failure.
	e.sendQuotaRequests(counts, true, time.Now().Add(refundTimeout), func(*shardapi.Rejection, error) { results <- struct{}{} })
	timeout := time.After(failureCountTimeout)
	for range counts {
		select {
		case <-results:
		case <-timeout:
			return
		}
	}
}

// ReportSuccess notes that shard has stored the success of the event of NewValidation, which ends a reservation on that shard.
func (e *Event) ReportSuccess(shard uint16) {
	e.quotaRequests[0].isSent = e.quotaRequests[0].isSent && e.quotaRequests[0].shard != shard
}
