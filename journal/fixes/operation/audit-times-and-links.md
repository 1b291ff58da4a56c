# Audit records had wrong times, a wrong order, and no link to their incident

**Found by** an independent test of incidents (model-labelled).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node that started 2 days behind backdated its records, so the daily export omitted them. | It used its unconfirmed clock. | Such a record has the process's uptime, and the shard derives its age. | `TestRecordOfAWrongClockIsDatedByItsAge`, `TestRecordHasItsUptimeWhileTheClockIsUnconfirmed` |
| A restart within one second read as a crash. | Times had whole seconds, and ties were sorted by kind. | Operations are sorted by nanoseconds. | `TestRestartWithinASecondIsPrintedInOrderAndOnce` |
| `revoke-sets` did not name its incident, and large ones had no message. | The request had no ID, and continuations dropped the message. | It has both, and continuations repeat up to 1 KiB. | `TestIncidentProcedureUnderLoad`, `TestContinuationsRepeatAShortMessage` |
| `audit --domain` missed the start of `block --name Bad.Test.` | The name was recorded as typed. | It is normalized. | `TestAuditTrailRecordsEveryEvent` |

Dating such a record by its arrival was rejected: every `node-started` precedes the confirmation of the clock, and may wait for hours during an outage. A record that a later process forwards keeps its time.

**Cost.** About 6 bytes for each record of a node.
