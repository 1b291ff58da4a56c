# `log-bench` failed at its documented rate

- **Found by** the measurement of [seal records](../recovery/rollback-delayed-checkpoint.md), with and without them.
- **Symptom.** At 500,000 entries/s for 12 s, the first entries had the leaf hash of a null entry.
- **Cause.** Generated entries are dated as if issued at the daily rate, so the first of 6 million was past its [deadline](../../../docs/design/log.md#deadlines).
- **Fix.** The benchmark dates none more than 12 hours back.
- **Test.** `TestLimitAgeRaisesNotBefore`, and the documented command.
