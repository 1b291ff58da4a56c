# Faults in the handling of requests

Independent tests of the released version (model-labelled) found these. None of the fixes changes a stored format.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A signed JWS header with `"x":NaN` was accepted. | fastjson does not validate. | `jsontext`; [the cost](../../public-limits.md) | `TestParseRejectsEveryMemberThatIsNotStrictJSON` |
| The body after `Transfer-Encoding: identity` became a second request. | fasthttp ignores that coding. | `bufferHead` checks the framing first, in one more pass. Readers without TLS refuse any coding. | `TestAmbiguousFramingIsRejected` |
| Bare line feeds got 408 after 5 s. | The parser waited for CRLF. | 400 at once | `TestBareLineFeedsAreServedWithoutATimeout` |
| No answer to `Expect: 100-continue` over HTTP/2 | Not implemented | 100 after the header | `TestHTTP2ClientThatExpectsContinueGetsIt` |
| A CORS preflight got 405. | Not implemented | 204, and exposed fields | `TestBrowserCanUseTheACMEAPIAcrossOrigins` |
| `?x=1` gave 404 or 400. | The query counted as part of the path. | The router ignores it. | `TestQueryDoesNotChangeAResource` |
| A panic in a validation ended the frontend. | Only handlers recovered. | `workerpool.CatchPanic` in jobs, readers' reads and mirrors' read-ahead | `TestPanicInAJobFailsOnlyItsRequest` |

A first version left trailers to fasthttp, which accepted bare line feeds and folded fields there. A request with both `Content-Length` and
`Transfer-Encoding` now gets 400; before, it was served and its connection closed.
