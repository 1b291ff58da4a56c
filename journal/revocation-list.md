# Getting revocations to relying parties

## Problem
A certificate that was revoked for keyCompromise verified with a new snapshot and in `mtctls`: snapshots had only ranges, from
an unsigned document, and a 404 for it counted as "none". `--crl` in turn knew no ranges. A restarted mirror took its floor
from an unsigned line of text. A proxy could also add a range, remove one through an altered `/landmarks` or a lagging reader,
or block all later refreshes with one forged `/landmarks`. A `quorum` of 0 passed silently, and a cloned `mtctls` configuration was
verified for the original's name. Independent tests of the clients (model-labelled) found these.

## Cost and tests
Snapshots have version 2. A refresh needs a signed list, so it fails against an older CA, and from 2 hours into an outage of the
sequencer. A revocation is acknowledged one Raft command and one signature later. A CA that changes a landmark while its log grows
causes a warning, not an error. Tests: `TestRevocationsReachRelyingParties`, `TestRefreshNeedsACurrentSignedRevocationList`,
`TestEveryByteOfARevocationListIsAuthenticated`, `TestCloneIsVerifiedForItsOwnName`, `TestZeroQuorumMustBeAskedFor`.

## Encoding
Bytes for N single revocations at random among M consecutive entries. Roaring is measured (`BenchmarkRevocations`, with the
2.5 KB header); the other columns are computed.

| N of M | CRL entries (about 30 bytes) | Entropy, which Rice or Elias-Fano coding approaches | Roaring |
|---|---|---|---|
| 100,000 of 42 million | 3 MB | 127 KB | 208 KB |
| 40 of 42 million | 1.2 GB | 1.45 MB | 5.3 MB |
| 40 of 80 million | 1.2 GB | 10 MB | 10 MB |
| 40 million of 1 billion | 1.2 GB | 30 MB | 80 MB |

Roaring is 1.0 to 3.6 times the bound. It was chosen because it is a maintained library with a specified format, is searched
as loaded, and can be changed in place, so the leader reads only new events. A Rice code needs its own skip index and a
rebuild for each list. A filter cascade gains nothing here, because serial numbers are already dense. Ranges stay a plain
list: one that crosses into the next log spans 2^48 values, which would be 2^32 Roaring containers.

## Distribution
- *Let `logclient` fetch the 16 CRLs.* 16 signatures and 15 times the bytes, and a set takes 0.4 s at 100,000 revocations.
- *A header and a body named by its hash.* Bodies cache for ever, but during a burst of revocations a body is gone before the
  client asks for it, or the client reaches another reader.
- *One self-contained document, whose header is also served alone.* Chosen. No race, and 2.5 KB while the set is unchanged.
- *Deltas, or a daily base with a small recent part.* Not built. At 100,000 scattered revocations, spread over 9 days, an hourly
  client would fetch about 9 times less. Without it such a CA sends 208 KB per refresh: 58 MB/s for each million hourly
  clients, all of it cacheable. Splitting by serial number does not help, because scattered revocations touch every part.

The list reuses the Raft command of the CRLs for its number and time, so replicas of the earlier version apply it.

## From acknowledgement to snapshot
The first design announced the list in the head that readers poll. A reader synchronizes the revocation's event to disk before
it polls again, so it would have lagged the acknowledgement by an fsync. The list therefore has its own long poll, and the
acknowledgement waits for the signature. On `mtca dev`, 40 of 40 snapshots taken directly after `mtca admin revoke` had the
revocation. A linearizable read for each request would be exact, but would fail whenever the sequencer has no leader.

The age limit trades replay against outages. Lists are 5 minutes apart, so 2 hours tolerates a clock that is off by a
daylight-saving hour, or a long outage; a failed refresh only keeps the old snapshot.

## Ranges in CRLs
Listing each serial number of a range is impossible at 40 million. A critical extension would make OpenSSL refuse the CRL for
every certificate. Making `--crl` require `--snapshot` breaks documented commands. A non-critical extension was left.

## The sealed size
A signed and dated size can be replayed for as long as clocks may differ, and a mirror restarts in less. So the mirror sends a
nonce. A signature for each request would let anyone load the CA key, and a bounded list of nonces would let anyone crowd the
mirrors out. Each query signs the root of a Merkle tree of all waiting nonces, as Roughtime does.

## A clone's Time
`crypto/tls` gives `VerifyConnection` the connection's DNS name, but neither its `Config` nor its time, and calls `Time` on a
full handshake only when `crypto/x509` verifies. A clone cannot be told from the original either, and `http.Transport` always
clones. So the name comes from the connection, and `ConfigureClient` binds the check to a clone.

The source of Go 1.27 offers no way to fail closed either. With `InsecureSkipVerify`, a client calls `Time` only for sessions and a rejected
Encrypted Client Hello, so a `Time` of ours cannot notice that a clone has replaced it. Without that flag, `crypto/x509` rejects the proof before any
callback runs. `Clone` copies every callback, and `ConnectionState` has no time.
