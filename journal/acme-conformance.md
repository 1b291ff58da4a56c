# What end-to-end ACME tests changed

The frontend had been tested on successful orders only. The tests in `e2e/acme_*_test.go` send each request to the next
frontend, with a nonce from the other one, and check the common headers on every response. Accounts, key changes and their
races, revocation, resumption after a kill, and failover passed at once. These did not.

| Finding | Options | Choice |
|---|---|---|
| With 32 requests of 80 to 129 KB in flight per test on shared HTTP/2 connections, requests got 408 after 5 s. Their incomplete bodies filled the 1 MiB window, so none could end. | A larger window only moves the limit and costs memory per connection. Returning window for incomplete bodies removes the bound. | Refuse the stream that passes 7/8 of the window. Clients repeat a refused stream, and the others finish. |
| Limits were checked only at newOrder, and renewals are exempt from the order limit. An account could prepare any number of orders and then finalize them all, or fail them all. | Charging at newOrder lets anyone use up the quota of another's names. | Check the name set again at finalize, and failed validations at the challenge. Without a blocked subject this costs one atomic load. |
| Any order with `replaces` was exempt from the name set limit, so a client that renews on every run was never stopped. | | The exemption starts when that certificate's window opens. A revocation or a moved window opens it. |
| An order without `profile` showed the current default. After a change of the default, a 168-hour certificate's order said `short`. | Storing the name at newOrder fails orders in progress when a rolling change renames the profile. | Show `profile` only if the order named one. |
| A challenge whose authorization was deactivated through the other frontend returned 200 `pending`, from the cached order. | | Check the status that the write returns. |

# What an independent review changed

A model that had written none of this code read it against the specifications and the Baseline Requirements 2.3.2, and used
`mtca dev` with odd requests and files. The findings are model-labelled. The times are from the busy shared machine.

## What is a renewal?

**Problem.** A validation made the next order a renewal, which `certificates_per_domain` exempts. The review found two
more ways past that limit: any subset of the names of one certificate was a renewal, and orders that were created before
the limit was reached could all be finalized after it.

| Option | Cost | Flaw |
|---|---|---|
| Follow the name's latest validation to its order, and ask whether that was finalized | no write | A later order that shares the name, or one that reused the authorization, hides the certificate. A true renewal is then refused. |
| Carry a flag from order to order in the validation index | no write | It needs a set of hashes per name for exact sets, and concurrent orders overwrite each other's. |
| One empty record per finalized order, keyed by account and name set, which is Boulder's definition plus the account | one write | Its cost. |

**Choice.** The record, and the domain limit again at finalize. An order with a name that was never validated does not
read it. `BenchmarkOrders`, four alternating runs, in us of CPU per order for all three replicas: 165, 163, 187 and 192 with
the write, and 137, 161, 170 and 177 without. On the leader's loop: 33.3, 32.6, 37.7 and 38.9 against 27.4, 30.9, 33.6 and
35.6. That is about 15 us, a little over 1% of a certificate.

## Charging once

**Problem.** Limits were charged before the commit. A slow check that a poll resumed on a second frontend counted twice,
for certificates and, more often, for failed validations, since a timeout is slow.

A reply "this call made the change" is lost when the call is repeated after a failover, and a table of seen events at the
counting frontend costs memory and a cache miss. Instead each job stores a random 32-bit number with its result, and charges
if the reply holds that number. It adds 5 bytes and no call. A frontend that dies after the commit charges nothing, which
soft state allows.

## A CSR with another account's key

RFC 8555, Section 11.1 forbids the key of "any known account key pair". Boulder compares only the requester's key.

| Option | Cost per order |
|---|---|
| Read the key index | a linearizable read on another shard, which also makes every order depend on that shard |
| Compare with the frontend's cached accounts | none, but the answer depends on the frontend |
| A Bloom filter on each frontend that follows the shards' claims; read only on a match | one SHA-256, which the blocked keys need anyway, and 46 ns; but it lags |

**Choice.** The read. The filter came first, and [let new keys pass](fixes/acme/account-key-certified.md).

## Debian weak keys

Chrome's policy adopts Section 6.1.1.3 of the Baseline Requirements, which demands refusing them for every accepted type
and size, ECDSA included. The CA accepted 257 RSA sizes, and lists exist for the usual ones only, so it now accepts three.
The repository of the keys takes 3.1 GB, Debian 12 has no `openssl-blacklist`, and the Go module that checks for them,
dwklint, could not be downloaded. So the list is not bundled. A warning would leave the default wrong; instead a CA for all
public names is invalid without `blocked_keys_file`, and `mtca hash-keys` builds it. It was not run on the real keys.

## Other findings

| Finding | Change |
|---|---|
| A referral from a server that does not recurse was an empty answer, so CAA permitted issuance. | It is the CA's own failure. Requiring the RA bit instead would break test resolvers that never set it. |
| A resolver that was down at the start, or that refused the root zone, was trusted to validate DNSSEC. | A public CA uses it only after an answer with the AD bit. |
| A public CA could validate on any port, in private ranges, or with `development`. The manual only advised against it. | Each is a configuration error. |
| `allowed_suffixes = ["uk"]` admitted `*.co.uk`, and `["example.com"]` refused `example.com`. | The public suffix rule always applies, and a suffix includes itself. |
| A rate limit override such as `Example.com` or `b.test,a.test` never applied. | An error that gives the right key. |
| `mtca request` called a revoked certificate current, and kept `previous-landmark.pem` after a revocation or a new key. | It follows renewal information, and removes that file. |
| Keys as `openssl ecparam -genkey` writes them were refused, and so was `MAILTO:`. | SEC 1 and PKCS #1 are read; the scheme has any case. |
| `mtca verify` could not see a single revocation. | `--crl`, which fails unless a current CRL covers the certificate. |
| Invariant I8 had no test. | Two, which both failed when an environment variable was made to guard the Raft log's fsync. |

Blocklists, keys and CRLs in other encodings and line endings gave the same result, or an error that names the cause.

Three findings were fixed later, in [library-review.md](library-review.md): unfinished chains of aliases, a site that stalls
every step, and accounts with a blocked key.
