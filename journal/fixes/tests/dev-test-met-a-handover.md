# A test sampled readiness during a handover

**Found by** a run of the suite on a busy machine. In `TestDevDescribesItsNodes`, a sequencer replica answered `/ready` with 503.

**Cause.** Its log shows a handover for latency, 2 s after its election. A replica without a leader is rightly not ready, and the test asked once.

**Fix.** The test waits for status 200 from `/ready`. Every other path must still succeed at once.
