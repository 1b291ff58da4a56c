# Validation and policy decisions

Choices where the specifications or Boulder allow more than one answer. None rests on a measurement.

## Whose fault is a failure?

**Problem.** An `invalid` challenge is final and counts against a rate limit. In a storm the CA's own limits
(file descriptors, a restarted resolver, an unreachable perspective) would fail many orders at once.

**Choice.** Such failures are `serverInternal`, and the challenge stays open. For perspectives, the subscriber is at
fault only if the refusals alone rule out a quorum: one refusal and one dead perspective of five leave the challenge
open. A resolver that drops packets still gives `dns` problems. Telling it from a dead domain would need a probe name
that every resolver answers, and `mtca dev` must work with resolvers that refuse everything outside `.test`.

## Perspectives after the frontend, not beside it

Asking them at once would save a round trip to the farthest needed one, but every failing validation would cost six
connections instead of one, and any account could aim all six at a third party. They are asked after the local check
passes. The Baseline Requirements allow reusing remote CAA results for 398 days; that needs state per account and
domain, and was not built.

## CAA

- Boulder treats flag bit 1 as critical too, because some users misread the RFC. RFC 8659 says to ignore reserved
  bits, and the code follows the RFC.
- All ancestors are looked up at once, as in Boulder, but the results are awaited from the name upward. A dead parent
  zone therefore costs nothing when the name has records of its own.
- Failing closed on REFUSED at the top-level domain would break a resolver that serves only names below `.test`. The
  exception covers that one name.

## Unicode names

Converting `bücher.de` to its A-label would give the client an order whose identifiers differ from those it sent.
RFC 8555 requires A-labels on the wire, so the CA refuses and puts the A-label in the error. The blocklist, which people
type, does convert.

## What the tests found

- Flipping every bit of an entry showed that the pre-issuance check ignored the X.509 version: the entry parser skips
  it. The check now compares the entry's first 9 bytes.
- `*.kawasaki.jp` was accepted. `kawasaki.jp` is not a public suffix, but every name below it is.
- Reading Section 3.2.2.4.19 again showed that a redirect must use the last `Location` value; `Header.Get` returns the first.
- Saving the blocklists in other forms (CRLF, byte order marks, UTF-16, no final newline) gave the same result, but a
  file of 0 bytes silently unblocked everything. It is now an error.
- I expected zlint to object to the 7-byte serial number and to the issuer name. Version 3.7.3 reports neither.
