# An IPv6 outage at a node's start fails a challenge

**Found by** an audit of the limits in this journal (model-labelled), in [the fix for a lost route](lost-ipv6-route-failed-a-challenge.md). Reproduced with the validator alone.

**Symptom.** A site has both address records and serves only IPv6. Its challenge becomes invalid with "connection refused".

**Cause.** A node that has never opened an IPv6 connection cannot tell an outage from a machine without IPv6.

**Not tried.** A setting that says whether the machine has IPv6.

**Test.** `TestKnownIssueIPv6OutageAtTheStartFailsAChallenge`.

**Later.** [Retries](../../validation-retries.md) replaced these rules and their tests, and closed what is open here.
