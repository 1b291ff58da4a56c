# The proxy changed requests and responses

**Found by** an independent test of the clients (model-labelled).

The cases come from public bug reports about other proxies.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An upload was truncated after an early response. | `net/http` discards the body before an HTTP/1 response. | Full duplex, and `Connection: close`, so that an unread rest is never taken for a request. | `TestUploadContinuesAfterAnEarlyResponse` |
| `%2F` was decoded if the path also had a character such as `{`, also in redirects. | `url.URL` ignores such a raw path. | Those characters are encoded first. | `TestReservedCharactersOfAPathStayEncoded` |
| A reader of 16,000 bytes/s was cut off. | Linux wakes a writer only when a third of the send buffer is free. | The write is attempted again 8 times in each timeout. | `TestWriteToASlowSteadyReaderOutlastsTheStallTimeout` |
| HTTP/1.0 clients got 1xx responses, and the final response a guessed type. | `httputil.ReverseProxy` forwards them, and clears the header. | One writer handles both. | `TestInterimResponseReachesOnlyHTTP11Clients` |

An early response costs the connection, and a stalled client is closed up to an eighth of the timeout later. An upstream that completes its
response ends the upload, as Go's transport does for every client. In a later test, such an upstream got 10,000 of 100,000 bytes and then a read error,
while the client got its 202.

That stays, as a documented deviation from a recommendation. RFC 9110, Section 7.5, says that a client SHOULD continue sending unless it is told otherwise, and RFC 9112, Section 9.5, that it SHOULD stop if the
server rejects the body and closes the connection. Neither is a MUST. The upstream sees an incomplete message, never a shorter complete one, and a success that it reports before it has read the body cannot
confirm that body. It gets the whole upload if it ends its response afterwards. Sending the rest would need an HTTP/1.1 client of our own in place of `http.Transport`, with its own connection reuse and
message framing. That was not attempted, because a mistake there would affect every request.
