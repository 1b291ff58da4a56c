# One machine's clock removed the grace period

**Found by** an independent test of incidents (model-labelled). On a follower whose clock was 2 days off, `incident revoke --all` revoked at once, and `incident create` set a window that had ended.

**Cause.** The commands used their own machine's clock.

**Fix.** They get the leader's confirmed time, and fail without one. The replica checks a window against that time again, and the leader classifies certificates as expired only with a confirmed clock.
The replica first allowed no delay, and rejected a window of 1 s whose audit record had waited for dead shards. It now allows a minute.

A window's request could also be applied again after a later one, because only the last window was compared with it. It now names the number of windows that the replica has read.

**Cost.** One or two more calls for each command.

**Tests.** `TestGracePeriodEndsADayAfterTheWindowOnTheLeadersClock`, `TestWindowMustEndAfterTheLeadersTime`, `TestRepeatedOrLateWindowDoesNotReplaceALaterOne`.
