# One account's CAA checks starved the resolver

**Found by** an independent test of the limits (model-labelled). 300 orders of 100 names with 113 labels made 63 to 90% of other accounts' orders late, failed up to 25 correct ones, and took 2.7 GiB.

**Cause.** A check starts the lookups of all ancestors of all its names at once, 11,000 here, and took one slot.

**Fix.** A name has at most 20 labels, twice what Let's Encrypt allows, and a check takes a further slot for each 16 labels. Slots alone would not do: one check cannot be divided, and a few of that size keep a resolver overloaded.
The cost is that longer names are rejected.

I first left a slow check at one slow slot. An independent test (model-labelled) showed that hanging checks then kept all slots of their account, which could place no order. Both kinds of slot now have the same weight.

**Test.** `TestCAAChecksTakeSlotsForTheirLookups`.
