# Making the storm valid and cheap

## Problem
[The last run](storm-table-1.md) took 360 core-hours, of which the load itself took 130, and its generators caused most of its invalid orders.

## The generators' descriptors
After a stall the subscribers held every descriptor. The sites could not accept the CA's validations, which failed slowly, and so kept the subscribers' connections open.

| Option | Verdict |
|---|---|
| Sites in another process | Not built. A dns-01 value is known only to the process that runs the order, and the subscribers' own failed dials would still count against the CA. |
| Several generator processes on a machine | Not built. A site's name selects an address, and the CA validates on one port. Smaller machines have the same effect. |
| Wait for a free connection | No: the load would wait for the server. |
| **80% of the descriptors for subscribers** | Chosen. At the limit an idle connection is closed, or else the order is *dropped*, which the report counts as the generator's miss. |

A hanging site also held its descriptor for 30 s after the CA had given up. It now ends with its connection.

The test was 500 orders/s of the storm mix, a generator with 1,500 descriptors, and three mirrors stopped from second 9 to 19. The runs alternated on 4 shared cores.

| Generator | Issued, for each 5 s from second 20, in % | Misses |
|---|---|---|
| 029d51f2 | 97, 96, 100, 100, 98, 97 | 2,278 connection errors |
| | 100, 100, 100, 100, 100, 100 | 1,793 connection errors |
| | **94, 18, 17, 40, 47, 70** | 6,855 connection errors, **2,886 invalid**, 7 timeouts |
| With the limit | 100, 100, 100, 100, 100, 100 | 2,069 dropped |
| | 100, 100, 100, 100, 90, 72 | 3,076 dropped; I did not find the cause of the late ones |
| | 100, 100, 100, 100, 100, 100 | 1,958 dropped |

The limit only contains the damage. A valid run must not reach it, which means at most 1,500 orders/s for 20,000 descriptors. At 1,430/s [the cut took 11,800](storm-table-2.md).

## The clients
I compared the models with what the real clients were seen to do, and changed nothing.

- The 21,000 requests a second for landmark-relative certificates were no polls. Each provider asks once after its standalone download, gets 202, and returns when `Retry-After` says.
- The models observe `Retry-After` in every poll, which is gentler than certbot 2.1 and lego 4: those poll an order every 1 s and 0.5 s.
- They give up a request after 8 s instead of 30 to 45 s, and reconnect three times at once, which is harsher.

## The cost
Alternating runs on 4 shared cores:

| Change | Before | After |
|---|---|---|
| DNS over TCP with buffered reads, and one write for each tick of 2 ms; µs of CPU time per query | 26.9, 26.9, 25.0 | 7.7, 7.9, 7.3 |
| Aged certificate keys without a private key; seconds for the sequencer's part of 400,000 | 21.1, 21.8, 22.0 | 17.4, 18.0, 16.7 |
| Then signing one chunk while the next is appended | 17.4, 18.0, 16.7 | 15.2, 16.0, 15.1 |

A real resolver may write each response by itself, which costs a frontend more packets. On 8 cores of separate machines the sequencer's part took 15 µs per certificate for 6 million, against 40 for the last run's 40 million.

Not made faster:

- **The generator.** Its profile is flat: system calls 23%, TLS handshakes 17%, and nothing else over 7%. What would save packets, such as delayed acknowledgements, would also ease the CA's work. Its machines
  fell from 2,798 to 1,981 µs per certificate anyway, presumably because the CA now needs fewer packets and polls.
- **The history check.** It takes 5.6 µs and 250 bytes of live heap for each order on 4 cores. It was expensive only while the whole cluster waited for it.
- **The monitor.** It took 17 µs for each entry of six copies, which is 0.9 cores at 50,000/s, and the stale clients 0.5. With the tunnel that exceeded the last run's 2 cores. On 4 cores it kept up at 10,000/s, except
  behind the link of 10 Mbit/s, which cannot carry a storm.

The rest is the order of the steps. Only machines with data need the sources, and the others get their keys from the first sequencer machine. The auditor collects the histories in `report`, so `check` needs no generator.

## Failing fast
A download waited for up to 30 minutes, because it could not tell "not yet" from "never". Each step now publishes its state every second, and a download waits only while the state of the step that writes the file changes.
A marker for failure would have been quicker, but a killed step writes none, and a repeated step would meet the marker of its last attempt.

## The time of the cut
The tool that cuts links does not say when each went down. The sequencer's machines now open a connection to each mirror every 100 ms. A link counts as cut from a round trip after the first lost probe until the last one, so the measured
interval lies within the true one. A cut of 10 s was measured as 9.9 s, and the check passed. When I blocked only the probes, the check failed, as it should.
