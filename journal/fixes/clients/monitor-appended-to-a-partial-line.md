# The monitor appended an event to a partial line

**Found by** an independent test of the clients (model-labelled). After a full disk, the only report of a watched certificate was in a line that was not valid JSON.

**Cause.** The failed write left a part of the event, and the next run repeated the event behind it.

**Fix.** If standard output is a file that ends within a line, a run first prints a newline. That needs read access through `/dev/stdout`, as Linux gives it.
Truncating after the failed write was rejected, because it would not cover a power loss.

**Test.** `TestRelyingPartyOnARunningCluster`.
