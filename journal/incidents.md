# Incidents: sets of serial numbers

**Problem.** Renewal windows took only ranges. A single revocation is a Raft command, two keys, 10 bytes on each reader, 32 on the leader and 40 in each set of CRLs, and a million
took 2.6 hours. The target: 10 million scattered certificates among 40 million, created within a minute and revoked within 5, with 2 GiB on each node.
Sizes below are computed unless they are under [Measurement](#measurement).

## The stored set

| Option | 10 million of 40 million | Of 1 billion | Result |
|---|---|---|---|
| Ranges | 120 MB | 158 MB | Too large, and searched linearly |
| One Roaring bitmap | 5 MB | 20 MB | Exceeds a command of 8 MiB. Events are compared byte by byte to detect a rollback, and Roaring has several encodings of one set. |
| Blocks of 2^20, each a bitmap or offsets of 3 bytes | 5 MB, 39 events | 30 MB, 954 events | Chosen. Canonical, at most 128 KiB, and searched in the stored bytes. A renewal costs a map look-up for each incident and one for the revoked sets. |

Blocks have no effect until a window names their set, so an incident starts atomically. It is a `RenewalWindow`, which keeps the rule that the later window applies, and lets
`revoke-range` wait for it. A revocation contains its own block instead of naming the set: a reader can then repeat it alone after the sequencer has lost data.
Lists of events were bounded only by their count, which would have allowed 512 MiB, so they and a reader's last events now also end at 1 MiB of blocks.

## Relying parties of the second release

The revocation list already has a Roaring bitmap, so the members join it. CRLs are the difficulty. The earlier `verify --crl` reads entries and the extension with the ranges,
ignores other non-critical extensions, and rejects critical ones.

| Option | Bytes in a set of CRLs | Result |
|---|---|---|
| An entry for each | 400 MB | The leader keeps two sets, and parsing takes 20 times the size. |
| A bitmap in a new non-critical extension | 5 to 80 MB | The earlier verifier accepts revoked certificates. |
| The same, critical | The same | It and OpenSSL reject all certificates for over a week. |
| Ranges in every CRL, as for `revoke-range` | 1.9 GB | Too large |
| Ranges only in the certificate's own partition | 120 MB | Exact for the earlier verifier, but OpenSSL sees nothing. |
| Entries for the first 2^20, then those ranges | 149 MB | Chosen. An ordinary incident has standard CRLs with reasons. |

The partition depends on `notAfter`, so a revoked set is split by partition, and a revocation must read its entries. The count of replacements reads them anyway.
The earlier monitor compares the list only with CRL entries, so by its source it reports an omission beyond 2^20; the current one also searches the ranges.

## Revoking in parts

[A range](fixes/revocation/mass-replacement-revoked-too-early.md) that is revoked in parts counts one replacement twice, because revoked certificates are skipped. In an incident a revoked member
keeps needing its own replacement, so `--replaced` can be repeated (`TestRevokedMemberKeepsItsReplacement`).

## Selection

Every selection starts from the log and filters by the shards' issuance records. The accounts' lists of orders would be far faster for one account, but miss silently what a shard has lost,
and have no methods. The rate of the search by account or method is not measured. It reads every candidate's record, so it will not meet the minute at 40 million without a domain or time.

## Measurement

`mtca-sim generate-log --size 40000000`, `mtca dev --shards 1 --initial-log`, and a hexadecimal file with each serial number at probability 1/4. A generated log counts as expired, so that
build differed in three lines: the initial log had `RetainedCount` equal to its size, and `listLogs` and `handleListCertificateNames` used the revocation start instead of `ExpiredSize`.
One run, without ACME load or replacements, at a load average of about 30, with 10 million random certificates among 40 million. All 16 nodes and the command shared 4 cores, and the data was in tmpfs. `create` is all CPU time of the command.
The second release's `mtca verify` rejected a real certificate of that incident with a snapshot and with a CRL that had it as a range, and accepted its neighbor with both.

| Step | Time | Peak memory |
|---|---|---|
| `create --serials-file` | 22 s | Command: 0.6 GiB |
| `revoke --all` | 39 s, and 6 s more until a reader served the CRLs | Command: 0.9 GiB; leader: 0.9 GiB; each reader: 1.0 GiB |

The revocation list then had 5.0 MB, and the 16 CRLs 149 MB. At that size the leader pauses for 30 s after each set of CRLs, and a restarted reader copies them again.

Not measured: the CPU time of a renewal during an incident, and a storm whose certificates all share one CRL partition.

## Two wrong answers that an independent test found (model-labelled)

**Another server's routine renewal counted as the replacement**, so `--replaced` revoked a certificate that was still in use. A range contains both servers' certificates and calls them uncertain; a set by account
or method contains only one. About a fifth of all 7-day certificates are renewed within any 12 hours.

| Option | Result |
|---|---|
| A replacement must belong to the member's account | Not built. It needs an issuance record for each replacement, and misses two servers of one account. |
| Each valid, earlier certificate outside the set needs a replacement too | My first fix. The same test broke it within minutes: once the other server's old certificate has expired or is revoked, its renewal counts for the member again. |
| **The same for each that was unexpired when the window was set** | Chosen. It costs a further scan of the log, and two fields of the window. A site's own previous certificate counts as well, so up to half of the members stay uncertain, and are left to `--all`. |

**Certificates in the abandoned record of a closed log were no members.** After `recover`, subscribers may have them. Selections omitted them, and `revoke --all` exited with 0 without revoking them. They are now omitted only as replacements.

## The drill
`TestStockSitesFailNoHandshakeInAnIncident` has one site each with the libraries of lego and Caddy. The test starts their periodic checks, and they decide whether to renew. At first Caddy's never renewed:
it discards a window of 1 s as invalid, and a very short or cut period gave such windows. They now have at least 2 s.
