# Shares of connections, memory and CPU time on public listeners

The figures on shares between clients come from an unreleased build that also had speed changes, the storm mix and the `greedy-` scenarios.
They were not measured again.

A listener closed only idle connections, and otherwise left new ones in the backlog. One address with a request per second on
each connection therefore kept everybody out, and on three mirrors that stopped the CA at its next change of leader.

Figures are single runs of `mtca-sim chaos` on a shared machine with a load of 30 to 75 on 32 cores, so only large differences
mean something. They give the orders within 10 s.

## The greedy clients against 58bd425

All nodes on 2 CPUs. The run includes about 7 s without the client, so about 11% pass in any case.

| Client | Result | Client | Result |
|---|---|---|---|
| `resets` | 18% | `connections` | 82% |
| `revocations` | 13% | `connections` on 3 mirrors | 21%; 96% of another client's tiles failed |
| `large-bodies` | 12% | `incomplete-http2` | 87%, 1,731 MiB |
| `polls` | 83% | `incomplete-http1` | 98%, 1,378 MiB |
| `unread-responses`, `zero-window` | 43%, 26% | `hanging-sites` | 18% |
| `unknown-accounts` | 38% | `partial-bundles` | every tile of another client failed or took over 1 s |

## Decisions

| Problem | Options | Choice |
|---|---|---|
| The largest holder connects again at the limit. | Leave it in the backlog: that queue is first in, first out, so everybody waits behind it. Replace one of its own: a connection costs far more than a refusal. | Accept and close. The backlog is used only while every address holds few. |
| Many addresses with one connection each make the CA, with three, the largest holder. | | Up to 8 connections or 1 MiB count as equal, and the least recently used goes. |
| Finding that one. | An ordered list needs a lock for each request. Sorting all is slow. | A sample of 32. Two samples of 64 for every refused connection took 10% of a frontend's CPU, so a failed search now holds for 1 ms. |
| Recognizing the CA. | A credential or a second port: other CAs and tlog-mirror have neither. A valid signature: anybody can replay it. Its address: unknown, and perhaps a proxy's. | A connection that delivers something new to the mirror. Its address is only preferred, and only while it holds few connections. |
| 16 upload slots, of which a new upload took the oldest unproven one. | Anybody could cycle them faster than a first package arrives. | No slots. Uploads are charged for their bytes. |

## What failed

Shares of connections and memory were not enough. `greedy-mirrors-all --short` delivered nothing for up to 20 s, for three reasons.

1. A semaphore gave turns to POST requests, but one turn could decompress 16 MiB. Shorter turns helped little.
2. `Accept` spent half of its time in `Close`, which waits for a goroutine that is reading the socket. Evictions now close on
   another goroutine. That let an evicted connection still write, and a handler that was skipped sent an empty 200; the history
   check caught it as a response without a cosignature.
3. A thousand runnable connections delayed every step of a protected upload. The frontend's gate, which follows the scheduler's
   delay, replaced the semaphore, and the run went from 91% to 100%.

With mirrors on the frontend's 2 CPUs, `greedy-mirrors` stayed at 19%: the mirrors served the client with CPU time that the
frontend needed, which only the kernel divides. `--log-cpus` separates them, as machines would.

| `greedy-mirrors`, with 2 CPUs for readers and mirrors | Orders | Another client's tiles |
|---|---|---|
| One address | 100% | none failed |
| 127.0.0.1, the CA's own | 99.8% | none failed |
| 13,750 addresses | 66%, and 100% once the CA's address skipped the gate | 53% and 73% failed; the probe then probably holds over 8 connections and is the largest holder |

Left to [a second listener](fixes/overload/ca-shares-its-address.md): clients that saturate a mirror's CPU from the CA's own address. `greedy-mirrors-all --short --greedy-addresses 0`
delivered nothing from the change of leader until they left, probably because a new connection is evicted before its turn.

## Dropping connection attempts

Accepting and closing is cheap once, but the client connects again at once, and computes a key share each time. After a pause, 4,000 pooled
clients beyond the limit kept a frontend at 1,100 certificates/s of 1,500 offered, so the backlog grew. Beside all greedy clients it took 9 to 15% of the frontend.

| Option | Problem |
|---|---|
| Accept more slowly | The backlog is shared, so it delays and then drops everybody. |
| Hold the connection before closing it | That needs the descriptors that are lacking. |
| A firewall rule | It needs a privilege. |
| **A classic BPF filter on the listening socket** | Linux only, and blind behind the PROXY protocol. Go's default, Multipath TCP, takes no filter. |

The filter drops the SYN segments of a refused network, whose TCP repeats them after a second. Each refusal prolongs the block, so all networks together cause about
1,000 per second. In one run each, the same load then got 1,650/s and the backlog shrank; that build also had the changes of [backlog.md](backlog.md#the-largest-client-bore-the-backlog).
My first comparison showed no gain, because the generator had run out of ports in both runs.

## The package

Readers and mirrors need the same gate, pools and semaphore, and no role may import another, so `frontend/admission` became `internal/admission`.
Behind a load balancer all clients were one address. `listen.trusted_proxies` enables the PROXY protocol (`TestClientsBehindHAProxyKeepTheirAddresses`).

## Tests
`TestLargestConsumerLosesBusyConnectionsAndGetsNoMore`, `TestLargestConsumerOfMemoryIsEvictedUnlessProtected`, `TestBlockedStreamsShareOneMemoryLimit`,
`TestIncompleteBodiesShareOneMemoryLimit`, `TestPartialBundlesOfOneClientDoNotDelayAnotherClient`.
