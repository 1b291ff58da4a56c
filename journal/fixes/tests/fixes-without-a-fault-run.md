# Fixes that no fault run had covered

**Found by** a review of the records of the work that ended at 6414bd3 (model-labelled). It had no final fault run and no complete run of the mutations, so its fixes were unverified under faults.

**Cause.** They were mixed with features and speed changes, and neither run is part of CI.

**Fix.** The fixes were ported to 58bd425 without the rest, and tested there: [fault scenarios under load](../../runs-under-load.md), [60 recoveries](../recovery/rollback-delayed-checkpoint.md), 100,000 seeds on
271ff5a, and the mutations on 840c81a. One of those 72 had a stale pattern, and is detected since c641bcf.

**Limit.** CI runs 460 ordinary seeds and the short scenarios. `make simulate` and `make test-mutations` still run only by hand.
