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

## The sites' FINs

A request with `Connection: close` makes the site send a FIN directly after its response. The CA's reset follows only at the next tick, so a nearby site also repeats that FIN, which is then acknowledged at once.
For a time, a first attempt omitted the field, as curl and browsers do, and a site that kept the connection open got the reset alone.

With the generator's sites, which all keep their connections open, a renewal's packets with sites fell from 12.3, 12.4 and 13.3 in three captures to 9.1 in one.
That [caused three bugs](fixes/validation/response-without-a-length-waited.md) with sites that send no length, so every request has the field again.

## What is left

With [DNS over TCP](dns-stream.md) too, a renewal has about 38 packets with subscribers, sites and resolvers, instead of 51 (captured without `Connection: close`, which adds about 3). The frontend's 4.2 bare acknowledgements in one capture:

| Cause | For a renewal | Why it stays |
|---|---|---|
| The response takes over 40 ms | 2.8; in a storm, nearly one for each request | No socket option lengthens the delay. |
| Two small segments arrived without output between them: the client's Finished and its first request, or two requests over HTTP/2 | 1.2 | Linux acknowledges those at the latest when they are read. Peeking first would double the reads. |

The server's handshake is one write, and so is a certificate's response, unless that exceeds a TLS record of 16 KiB.
