// Package validation checks control of identifiers (RFC 8555, Section 8; RFC 8737; RFC 8738;
// draft-ietf-acme-dns-account-label; draft-ietf-acme-dns-persist) and CAA records (RFC 8659; RFC 8657).
//
// # Model
//
// A check is one validation of a challenge, or one CAA decision for the names of an order. It consists of attempts, and an
// attempt consists of steps: a DNS lookup, the opening of a connection, or a request on it. A check has three outcomes:
//
//   - It passes, and returns its Evidence.
//   - It fails with a problem that counts against the subscriber.
//   - It ends in a local failure (IsLocalFailure), which says nothing about the subscriber. The caller may repeat it.
//
// A definite failure, such as a wrong key authorization, ends the check. A timeout, "unreachable" or SERVFAIL may be the
// fault of the CA or of the site, so attempts then continue for the retry period (see check.retry). After an attempt has
// passed, a frontend has the remote perspectives repeat the check, and needs a quorum of them (see check.corroborate).
//
// # Invariants
//
//   - A check passes only if a complete attempt has passed at this node and, if there are perspectives, at a quorum of
//     them. A failed CAA lookup does not count as an absent record, except REFUSED for the reserved name "test".
//   - The clock is confirmed before and after an attempt that passes, because DNSSEC signatures depend on it.
//   - A connection goes only to an address that ipfilter has accepted, also after a redirect.
//   - A known fault of the CA is never the subscriber's problem: an interrupted check, no free slot, a paused process, an
//     outage of the resolvers, or unavailable perspectives.
//   - The package caches no DNS answer across checks. Each is to a query that was sent after its lookup started.
//   - Config.MaxConcurrent bounds validations and CAA checks separately, so unresponsive sites cannot block finalization.
package validation
