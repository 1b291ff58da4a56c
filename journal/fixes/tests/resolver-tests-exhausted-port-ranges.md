# The resolver's tests deadlocked on port ranges

**Found by** a CI run beside five more runs of the resolver's tests. An end-to-end test waited 8 minutes for ports.

**Cause.** There are 10 ranges. Five parallel subtests each reserved two, one after the other. Several runs together held all ten, and each holder waited for a second.

**Fix.** Those servers need one port, so they use `ReserveAddress`, which has 1,000.
