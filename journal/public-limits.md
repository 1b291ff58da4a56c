# Limits on public input

A model-labelled review of the code against the sources of its libraries found work that no limit covered. Figures are
from the busy shared machine.

| Problem | How it showed | Options | Choice |
|---|---|---|---|
| fastjson formats its error again at each level of nesting, and the error can quote the input. | One unauthenticated request of 100 KB allocated 496 MB. | Validate every JWS with `jsontext` first: a second pass on each request. Refuse many brackets: wrong for brackets in strings. | Count brackets, and validate first only above 8. |
| A response that waited for its HTTP/2 window woke the writer, which woke the response. | One such stream cost 880 ms of CPU in 2 s. | | Wake the writer only for unsent bytes: 10 ms in 2 s. |
| Waiting HTTP/2 streams were bounded for each connection (1,000), but not for the server. | By reading. | Count every blocked response: a round of certificates blocks many healthy ones for a moment. | Count those that have waited 1 s, in the existing periodic check, so that a fast request pays nothing. |
| Readers and mirrors accepted connections until no file descriptor was left for the log. | By reading. | `netutil.LimitListener`: idle clients would lock out the CA. | The frontend's eviction, moved to `internal/connectionlimit`. |
| A silent resolver made challenges invalid. | Documented as a limit. | Probe after the timeout: a resolver that returns just then is taken for healthy. | Send the probe with each retransmission of a batch that has no response. |

Not changed: each frame that may open a window wakes all waiting responses of its connection, at most 1,000, for at most
15 s. Queueing the bodies on their streams would avoid that, at the cost of a copy.

fastjson is gone: it also accepted `NaN`, invalid escapes and duplicate members. With `jsontext`, parsing a usual JWS takes 2.2 to 2.7 µs instead
of 1.8 to 2.1. The limit for slow HTTP/2 streams became a [share of all buffers](admission-control.md#charging-every-client).
