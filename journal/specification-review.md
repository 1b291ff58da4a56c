# Reading the code against its specifications and its manual

The tests were written with the code, so they share its readings of the specifications. This review is model-labelled, by
a reader who wrote none of the code.

## What was checked

| Subject | Against | How |
|---|---|---|
| `mtc`, `verify`, `mtctls` | The draft's sections on subtrees, CAs, certificates, relying parties and TLS; trust anchor IDs, Sections 4, 5 and 7 | Line by line |
| `internal/mirror`, `mirrorapi` | tlog-mirror, tlog-witness, tlog-cosignature, tlog-checkpoint, signed-note, mtc-tlog, tlog-tiles | Line by line |
| `mtca dev`, `verify`, `snapshot` | Their documented flags, exit codes, files and URLs | Run from outside, with empty and boundary values, and with dead, empty and old nodes |
| The ACME service of `mtca dev` | Its documented behavior | A new client in Python: alternating frontends, a repeated finalize, disconnects, a slow site, and each role paused. The slowest answer took 5.5 s. |
| `internal/{config,provision}` | The runbook, and the promise to clients with old policies | Each edit that `mtca init --update` accepts |
| README and manual | The programs | Test names, paths, metrics and the flags of both programs by a script; about 20 commands by running them on a development cluster |
| `deploy/` | This machine's tools | `kubectl kustomize`, `unbound-checkconf`, `systemd-analyze`, a traced cluster, a `chroot` that imitates the image |

Proof generation and verification, the encodings, the signed message and every status code of the mirror protocol agree
with the specifications.

## Faults, all fixed

| Fault | Effect |
|---|---|
| `mtctls` took any certificate with cosignatures for standalone. The draft allows GREASE cosignatures in the landmark-relative form. | A server sent that form to clients without the landmark. |
| `mtca verify --name ''`, `--snapshot ''` and `--at 0001-01-01T00:00:00Z` counted as absent flags. | A certificate was valid without the check. |
| A revoked range stayed in a snapshot in full, although the list is not signed. | One forged response revoked all later certificates, until the file was deleted. |
| A monitor with saved state did not search earlier entries for a new `--watch` domain. | It reported nothing and exited with 0. The manual had a note instead. |
| The sequencer dropped the old mirror policy after 37 days, whether or not the new one was published. | One forgotten step made relying parties reject certificates. |
| `mtca init --update` could delete a current mirror, change `from` or `until` during the overlap, or add a mirror with only `until`. | The same. |
| It could give a mirror's ID another key, shift mirrors between directories, and overwrite the key of a removed mirror. | A lost key, or a mirror that does not start. |
| A CA ID could be too long for its landmark IDs, and a mirror's ID could lie in the CA's arc. | IDs that no parser accepts, or that name a log. |
| A mirror on an old disk answered 404 for tiles that it had served before. | It looked like withheld data. It now answers 503, as a reader does. |
| A client advertised its last landmark after that had expired. | The number identified the client. |
| `{"subtrees": null}`, which `encoding/json` writes for an empty list, was refused. | A usage error for an empty snapshot. |
| The deployment example used a resolver across the network, against the manual's advice. | The DNSSEC result travelled unauthenticated. |
| Smaller ones: `Accept-Encoding` only on `add-entries`; a dead link in the profile index; the status page expired a certificate a second early; write errors named the temporary file. | |

One wrong guess: requests on new connections seemed to be lost when the client disconnected at once. The test client had
left Nagle's algorithm on, so its reset discarded them before they were sent.

## Left as it is

- Revoked ranges and `/sealed-size` are not signed. Requiring a signed list would fail against other CAs and static copies of
  a log, and requiring HTTPS contradicts the `http` URLs that the Baseline Requirements demand. Over plain HTTP, an attacker
  on the path can hide a new range, or revoke existing certificates for one client until they expire.
- `crypto/tls` cannot send `trust_anchors` in EncryptedExtensions or Certificate, which the trust anchor IDs draft requires
  of a server. The manual says so.
- The status address answers any `Host`, because Prometheus and Kubernetes reach it by name. Its admin operations need the token.
- `discard-pending` moves a store with abandoned entries aside instead of shortening it, so the CA uploads the whole log.

## Structure

`deadcode` finds nothing with tests included. Without them it finds three exported functions of the public packages and one
for tests. Outside generated files, the duplicates that a line comparison finds are import lists and declarations. Reading
found three more, now shared: strict base64, the temporary cluster of `mtca-sim`, and a node's metrics URL.

## Test time

The end-to-end tests took 1,411 s on 2 cores and 342 s on 32.

| Waste | Change |
|---|---|
| Each test ran `go tool -n`, at 1.0 s of CPU time, and two on a cold cache could collide. | Once per program |
| Below 10 cores one test ran at a time, although a test mostly waits. | At least 2, and one per 4 cores instead of 5 |
| The 8 fault scenarios ran apart from all other tests, and a 26 s test ran alone because of a global in lego. | They share the pool; a mutex guards lego. |
| The 3 overload scenarios, of 30 to 35 s each, ran in turn. | With 12 cores they run together, each cluster on its own CPU. |

`TestOrders` had two faults of its own. It certified an account's key, which the CA now refuses, and it expected no
landmark for a certificate that could be the log's first, which gets one at once.

No assertion, limit or workload changed. The 30 tests and scenarios that are most sensitive to timing pass two at a time on
2 cores that other work also used, and the overload scenarios pass together on 10 such cores. The machine was too busy to
measure the gain. Stopping a cluster still takes 1.6 s, because each leader tries to hand over to replicas that stop too.
