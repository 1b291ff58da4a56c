# The reader's HTTP path

## Problem
A reader served 2,348 snapshot refreshes per second of CPU time, and about 10,000 tiles. Its handlers each wrote their own
headers, errors and deadlines, behind two `ServeMux` calls and `StripPrefix`.

## Choice
A handler maps a path to a response value. `publichttp` sends that value with net/http (mirrors, whose uploads need
streaming, and readers with TLS, for HTTP/2) or with fasthttp (readers without TLS, as behind a CDN). fasthttp has no
second goroutine per request, and its 32 KiB buffer sends a tile or checkpoint in one write. One test runs both.

Two readers of one cluster on the log of 10 billion entries, one with each version; 64 connections, random indexes, runs of 2 s
in alternation, load average 55. Requests per second of the reader's CPU time:

| Resource | Before | After | What else changed |
|---|---|---|---|
| `/landmarks` | 24,110; 26,045; 25,632 | 43,471; 43,014; 37,777 | Nothing: this is the gain of the server alone. |
| `/checkpoint` | 20,912; 21,012; 20,643 | 41,400; 41,631; 37,419 | Nothing |
| Entry bundle | 9,639; 10,053; 11,478 | 15,697; 15,234; 16,682 | Nothing |
| Level 0 tile | 10,075; 10,330; 9,940 | 18,172; 18,055; 18,012 | One allocation of 8 KB instead of four |
| Level 1 tile | 6,342; 8,456; 7,683 | 24,819; 24,870; 21,905 | The same, and no hashing |

A level 1 tile is a segment's header, whose checksum does not depend on the segment's root. Each read therefore recomputed the
root with 255 hashes. It now reads on through the first leaf block, whose checksum does depend on it.

After these steps, system calls were 53% of a tile request and parsing its path 10%, because `tlog.ParseTilePath` and the check of
the canonical form each formatted it again. It is now parsed directly, and a fuzz target compares it with torchwood.

Not built: a cache of tiles, because the read from the page cache is a sixth of the request; buffers that stay with an idle
connection, which would save one `read` but take 48 KiB for each of up to 75,000 connections.
