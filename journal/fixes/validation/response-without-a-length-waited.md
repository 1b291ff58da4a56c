# A response without a length waited for a timeout

**Found by** a comparison with the third release (model-labelled). A site that sends no `Content-Length`, and closes only on request, passed http-01 10 s later, and its wrong response failed as late.

**Cause.** The first attempt [omits `Connection: close`](../../frontend-packets.md#the-sites-fins). The site waited for another request, and the CA for the end of the body.

**Fix.** After the header of such a response, the CA ends its own output, so the site reads the end of its input and closes. Some servers abort their response then, so the CA at once repeats the request with
`Connection: close`. The first response counts only if the site rejects that request, like a server of one connection. Requests over TLS always ask.

The first version repeated only a request whose body was incomplete. An independent test (model-labelled) then passed with a site that sends the key authorization and later more text, and stops at the end of its input.

| Option | Result |
|---|---|
| Always send the field again | Three more packets for each renewal, of about 40. |
| Accept the body once it equals the key authorization | Later text would no longer fail the challenge. |
| Retry after a short idle time | It fails a server that serves one connection, and closes it a second later. |
| **Half-close** | Sites that send a length or chunks see no change. The others get two requests. |

**Limit.** A site that also ignores the end of its input still passes only in the retry.

**Test.** `TestHTTPResponseWithoutALengthNeedsNoTimeout`.
