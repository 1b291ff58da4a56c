# One request made a shard read an order 30,000 times

**Found by** an independent test of the limits (model-labelled). 300 rejected revocation requests a second stopped all orders of a shard, and one list of orders took 2 s of its CPU time.

**Cause.** Reads off the event loop have no order cache. Each name that refers to an authorization therefore read that authorization's order again, with all its validations. Such reads also ran after their callers had left.

**Fix.** A view keeps the orders that it has read, and [a read expires with its call](shard-collapsed.md). A request whose 100 names refer to 100 different orders still reads each of those whole.

**Test.** `TestViewReadsAnOrderOnce`.
