# A frontend acknowledged most requests in a packet of their own

**Problem.** In the [rehearsal](storm-rehearsal.md) each packet cost a frontend's machine about 16 µs outside the process, and a renewal had 27 in each direction. Loopback hides that cost.

A capture of the storm mix at 500 renewals/s, for one renewal. On loopback a large response counts once.

| Peer | Sent | Received |
|---|---|---|
| Subscribers, on 0.4 new connections | 8.8 responses and handshakes, **6.0 bare acknowledgements**, 0.4 SYN-ACK | 10.2 with data, 2.9 acknowledgements, 0.4 SYN, 0.4 RST |
| Sites, on 1.5 connections | 1.5 each of SYN, request and RST; 0.6 acknowledgements | 1.5 each of SYN-ACK, acknowledgement and response; 2.1 FIN |
| The resolver | 5.3 | 5.3 |

A validation is already at its minimum: its request carries the handshake's last acknowledgement, and one RST replaces the exchange of FINs. The further 0.6 are a site's repeated FIN, which needs a round trip below the tick.

**Cause.** Linux delays an acknowledgement only on a connection whose last response came within 40 ms. A new connection has none, and a challenge or a finalization is held for longer. The following request is then acknowledged as soon as it is read.

**Fix.** The listener turns `TCP_QUICKACK` off, which accepted sockets inherit, and a response that took over 30 ms turns it off again. A renewal then has 3.7 bare acknowledgements instead of 6.0. Those remain for the held
requests themselves, since the delay cannot exceed 40 ms without a route's metric. A client that uses Nagle's algorithm and writes a request in two parts waits for that delay, as it already did after any quick response.

The first version set the option after every write. On loopback, where a packet is cheap, that cost 1.4, 0.9 and 0.0% of a frontend in [3 paired runs](frontend-switches.md). The gain on real links, about 35 µs by the figure above, was not measured.
