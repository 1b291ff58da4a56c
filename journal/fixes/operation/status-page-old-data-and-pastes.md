# The status page showed old or partial data as exact, and mishandled pastes

An independent test in Chromium (model-labelled) found these.

| Symptom | Cause | Fix |
|---|---|---|
| After a shard leader's crash, the 10-minute peak halved and looked exact. | Only the current rate used `is_incomplete`. | The peak, the latency and the empty plot's text use it too. |
| With its node paused, the page said Healthy for 17 s. | Only a failed request marked the data, and a request has 15 s. | A timer on the age of the data, 6 s. A shorter request timeout would end slow but working refreshes, and would leave a hidden page's old data unmarked when it is shown again. |
| A certificate with text after its END marker, or with spaces for line breaks, was "truncated or invalid base64". | `encoding/pem` needs each marker on its own line. | `inputfile.DecodeBlocks` follows RFC 7468's lax grammar, so every command that reads PEM accepts them too. Its errors distinguish a missing END line, another label and invalid base64. |
| A pasted private key was sent to the node. | No check in the browser | The browser rejects `PRIVATE KEY`. A key without its markers has no such text, so input without a BEGIN line must also be short enough for a serial number. |
| The verdict appeared below the window, and proofs shrank to 5 px when a phone was rotated. | No scrolling; an SVG was scaled instead of redrawn. | Scroll to the form, and redraw on `resize`. |

**Tests.** `TestStatusPageShowsNothingStaleOrUnverified`, `TestPastedBlockIsDecodedOrItsFaultIsNamed`.
