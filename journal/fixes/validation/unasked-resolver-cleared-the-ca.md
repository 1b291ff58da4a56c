# A resolver that was never tested cleared the CA

**Found by** [the full storm](../../storm-table-3.md), with 12 resolvers. Outside its broken generator, 115 of 33 million correct orders became `invalid`, mostly with "the query timed out; check the domain's name servers".
One frontend's link lost datagrams throughout, and nine more did in the backlog after the cut.

**Cause.** A lost [control](overloaded-resolver-unnoticed.md) counted only if every other resolver had lost one too. A lookup reaches one more resolver every 0.5 s, so the last ones had no overdue control yet, which passed for health.

**Wrong guesses.** Random loss of 50 to 98% of the datagrams, singly or in bursts, blamed 1 of 65,000 sites in the model, because the probes notice it. Dropping the end of each burst blamed none with 12 resolvers, and 16% with 16.
So the model shows this cause only from a few more resolvers than the storm had, and I have not shown that it was the storm's only one.

**Fix.** Only a resolver that has responded to a control, and lost none, clears the CA. The model then blames no site with up to 24 resolvers.

**Test.** `TestManyResolversThatDropBurstsFailNoHealthySite`.
