# Incomplete TLS messages and HTTP/2 headers took gigabytes

**Found by** an independent test of the frontend's listener (model-labelled). One address made a frontend use 2.5 to 3.7 GiB, and an incomplete header block had no timeout of 5 s.

**Cause.** Three buffers belonged to libraries, and counted against no limit: that of crypto/tls for a handshake message after the handshake, and those of the HTTP/2 framer and header decoder. A request's timeout began only after its header.

**Fix.** A TLS read that has received a whole record and needs more is charged twice its bytes, on readers, mirrors and the proxy too. I first ended the connection instead, and an independent test (model-labelled) showed that
two valid, padded key updates then did that.
The framer reads through a counter, which charges twice the largest frame or header block, and sets a deadline once a frame has begun.

**Tests.** `TestLongTLSMessageAfterTheHandshakeCountsAgainstTheMemoryLimit`, `TestHeaderBuffersOfIdleConnectionsShareTheMemoryLimit`, `TestIncompleteHeaderBlockTimesOut`.
