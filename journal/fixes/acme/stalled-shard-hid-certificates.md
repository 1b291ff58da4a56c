# Certificates were not counted if their shard stalled

**Found by** an independent test of the rate limits (model-labelled): two pauses of a shard for 14 s gave 15 certificates under a limit of 5.

**Cause.** A finalization whose write got no reply released its hold, although the entry was stored.

**Fix.** The frontend keeps the reservation, and reads the order until the shard shows the outcome, for up to an hour and 16,384 orders. Charging at once would count
certificates that an outage has prevented.

**Test.** `TestCertificateIsCountedAfterItsRepliesWereLost`.
