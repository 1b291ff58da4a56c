# An order became invalid at a frontend that had not reloaded yet

**Found by** an independent test of the core (model-labelled). One frontend had loaded a new profile, as the runbook advises, and the finalization reached another.

**Cause.** Every rejection by the policy was stored as final. A frontend cannot tell a removed profile or suffix from one that it has not loaded.

**Fix.** The rejection is final only if the frontend has loaded its files after the order's creation, or a name is blocked. Otherwise the response is 503.

**What remains.** A frontend that is reloaded or restarted with the old file after the order's creation still rejects it. One that lost a profile first gives 503 for the orders that the
others accept until their reload.

**Test.** `TestOnlyALaterPolicyMakesAnOrderInvalid`.
