# The scrub stopped after a correction of the clocks

**Found by** an independent check of recorded histories (model-labelled). After all clocks were a day ahead for 10 s, a node no longer found
damage in its only segment.

**Cause.** The time of the last scrub stayed in the future.

**Fix.** It follows the clock back. The package's other intervals already use the absolute difference.

**Cost.** At most one more scrub for each period with a wrong clock.

**Test.** `TestScrubContinuesAfterTheClockIsSetBack`.
