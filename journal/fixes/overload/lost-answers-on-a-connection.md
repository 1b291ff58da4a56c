# One request lost the answers to others on its connection

**Found by** an independent test of the protocols (model-labelled).

| How it showed | Cause | Fix |
|---|---|---|
| An HTTP/2 header field of 17,000 bytes ended the connection. | The decoder's limit of 16 KiB was neither announced nor documented. | It is 32 KiB, in SETTINGS and in the manual. Some limit must end the connection, because a skipped field corrupts the compression table. |
| So did trailers after a 413. | HEADERS on a stream that the server had reset counted as a connection error. | Such trailers are ignored. |
| A TLS key update after 20 s of idleness broke the connection. | `crypto/tls` answers from `Read`, under the last response's expired write deadline. | `meter.Write`, below TLS, sets the deadline of every write. |

The cost is one more timer update per write, and 16 KiB more for each connection that is receiving a header.

**Tests.** `TestOversizedRequestFailsOnlyItsStream`, `TestWriteBelowTLSRenewsAnExpiredDeadline`.
