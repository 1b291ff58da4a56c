# The renewal daemon and the proxy

## Problem
Certificates last 7 days, their small form arrives up to 90 minutes later, and a revocation shows only in renewal information. The first
`mtca request` needed a timer and could reload no server. Run against `mtca dev`, it also showed three faults: a compromised key failed every
run with `badCSR`; after `key.pem` was moved away, a failed order left a new key beside the old certificate; and `certtool` and `keytool`
refused `standalone.pem`.

## Changing a key together with its certificate
| Option | Result |
|---|---|
| Rename each file in turn | A crash between two renames leaves a pair that no server loads. |
| Permanent symbolic links into numbered directories | Atomic, but `mv key.pem old.pem` then moves a link that later leads to the new key, and backups copy links. |
| Exchange the whole directory with `renameat2` | Linux only. Fails for `--out .` and mount points, and moves the user's other files. |
| Key and certificate in one file | Changes the documented files. |
| **Symbolic links only during the change** | Chosen. Each name becomes a link through `current`, one rename commits, and the links become files again. A test stops after every step. It costs some dozens of `fsync` calls, a few times a week. |

A new key stays in memory until its certificate arrives. Saving it earlier needs a fifth state to recover from, and protects nothing: an
interrupted order is not resumed.

## Recognizing a compromise
ACME has no problem type for it. Replacing the key after any `badCSR` would discard a pinned key because of an unrelated refusal, and replacing
it after any past window would do so whenever the daemon was down for a day. The CRL has the reason, but without `--trust` the daemon cannot
authenticate it. So the daemon needs `badCSR` or `badPublicKey` with "compromise" in the detail. A `keyCompromise` from an account blocks no key,
and so replaces none; `mtca revoke` says so.

## Retries
The client library repeats a failed connection every 250 ms, which suits one order but not every subscriber during an outage. The daemon uses
that only once an order exists, and otherwise backs off with jitter. The certificate, the landmark and the hook have separate backoffs, so that a
broken hook delays no renewal. A CA that moves the windows of future serial numbers would make each new certificate due at once; an hour between
renewals bounds that.

## Sessions
A client verifies a resumed session against the certificate of its first handshake. Replacing the ticket keys at each renewal would turn off
their automatic rotation, so the proxy puts the serial number into each ticket instead.

## Measured
`TestDaemonAndProxyKeepSitesVerifiable`, one run with `--check-interval=500ms`: 7 certificates for each site; 949 and 974 verified handshakes;
22 and 50 rejections, all of the certificate that had just been revoked; no other failure. The proxy's small form had 432 bytes.

## Stalled clients
The first version bounded a request body only while the forwarder read it, and a response only at the socket. `net/http` discards an unread
body before it sends a redirect or a refusal, without a deadline, and an HTTP/2 stream without a window never reaches the socket. Both are now
bounded around every handler. `ReadTimeout` and `WriteTimeout` were rejected, because they would end long uploads and streams.

## Merged with the later fixes of `mtca request`
The daemon was written beside twelve fixes of the single run: checksums of damaged files, moved windows, resumed orders, waiting for the lock. Those stay, and differ from the first version in three ways.

| Case | First version | Now |
|---|---|---|
| 503 for an order with `replaces` | Repeated without it | Retried with it, because an overloaded CA would otherwise take the exemption from rate limits away. Any other refusal but 429 still drops it. |
| The lock while a landmark is fetched | Held | Only for the write, so that a second run can renew meanwhile |
| `landmark-plain.pem` | Written | Not written: no server can use the small form without its properties |

After the merge the same test gave 1,061 and 1,030 verified handshakes, and 19 and 82 rejections of a revoked certificate (one run).

## Small forms for a provider

`mtca build-landmark` fetched a checkpoint and a path of tiles for each certificate, in its own process.

| Option | Result |
|---|---|
| One `Tree` for all certificates | It keeps every tile, 8 KiB for each certificate, and hashes under one lock. Not built. |
| Download each small form over ACME | A signed request and a proof on the CA for each certificate, right after each landmark. Not built. |
| **Sort by index, and give each batch of 1,024 its own `Tree`** | Chosen. Four batches run at once, so 32 MiB of tiles are in memory, and only the few upper tiles are fetched again. |

`BenchmarkDeriveLandmarkCredentials` has one certificate in 400, so nearly each needs its own tile. With the test's server on the same 3 busy cores, 1,000 forms took 0.21 s, and
100,000 among 40 million entries 27 s, including a new `Selector` (one run each). A selection took 7.6 to 10 µs there for 1 to 100,000 sites.
