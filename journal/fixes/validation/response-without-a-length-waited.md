# A response without a length waited for a timeout

**Found by** a comparison with the third release (model-labelled). A site that sends no `Content-Length`, and closes only on request, passed http-01 10 s later, and its wrong response failed as late.

**Cause.** The first attempt [omitted `Connection: close`](../../frontend-packets.md#the-sites-fins). The site waited for another request, and the CA for the end of the body.

**Fix.** Every request has the field again, as in the third release. Two earlier fixes kept the omission, and independent tests (model-labelled) found a new bug in each.

| Option | Result |
|---|---|
| Accept the body once it equals the key authorization | Later text would no longer fail the challenge. |
| Retry after a short idle time | It fails a server that serves one connection, and closes it a second later. |
| First fix: half-close after a header without a length | A site that stops at the end of its input omitted text after the key authorization, and passed. |
| Second fix: also repeat that request with the field | A site that serves one request failed: with 404 if it then removed the token, and after 18 s if its listener stayed open. |
| Neither half-close nor repeat if the site announces that it closes | Not built. An HTTP/1.1 site that serves the token once would still fail. |
| **Always send the field** | One request and no special case |

**Cost.** About 3 more packets for each renewal, of 38. [Paired runs](../../frontend-lower-layers.md) on loopback show no difference in CPU time. On real links, 16 µs for each packet would be about 50 µs,
or 1.3% of the frontends' 3.8 ms; that was not measured. The CA still resets each connection, so none stays in `TIME_WAIT`.

**Test.** `TestHTTPResponseWithoutALengthNeedsOneRequest`.
