# A takeover in one update lost the blocked keys

**Found by** an independent test of administration (model-labelled). One `mtca init --update` activated a reserve and retired the first CA. The frontends rejected the reload and `set-shares`. After their
restart, the new CA had all names without the blocked keys, and certified a compromised key.

**Cause.** Without stored shares, the first *active* CA had all names. So a retirement moved them without `set-shares`, which is what transfers the keys.

**Fix.** Without stored shares, the first CA has the names even if it is retired, and `set-shares` needs `--force` to take names from a retired CA. An update must also keep one CA active that was
active before. That check alone would not have been enough: two updates and a restart had the same result.

The first version stopped a cluster that an earlier release had left in that state, as an independent test of the upgrade showed (model-labelled). So a CA whose log has entries keeps the names.

**Cost.** In such a cluster, a starting frontend issues only once that CA's sequencer has responded.

**Tests.** `TestRetirementGivesNoCAAShare`, `TestCAThatHasIssuedWithoutSharesKeepsTheNames`, `TestInvalidChangeOfTheCAsWritesNothing`.
