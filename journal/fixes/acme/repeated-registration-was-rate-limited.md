# The retry of the last permitted registration got 429

**Found by** an independent test of the core (model-labelled), while the first attempt was still in progress at a distant frontend.

**Cause.** The retry waited for the first attempt's hold on the allowance, and then did not look for the account again.

**Fix.** After a refusal it reads the key's claim again. That read is the cost of each refused registration.

**Test.** `TestRetryOfTheLastPermittedRegistrationFindsItsAccount`.
