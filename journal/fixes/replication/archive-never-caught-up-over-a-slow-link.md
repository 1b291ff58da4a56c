# An archive never caught up over a slow link

**Found by** an independent test of operations (model-labelled). After 11,676 orders during an outage of the bucket, a link of 3 Mbit/s carried no append in 80 s, although it had carried the usual ones.

**Cause.** An append of a backlog has up to 16 MiB, and a fixed timeout of 10 s.

**Fix.** An append that times out halves the next batches, down to 256 KiB. The size doubles again after every four successful appends.

**Rejected on paper.** Doubling only after a fast append. A store whose appends take seconds whatever their size would then keep the smallest batch after one outage, and fall behind.

**Cost.** On such a link, every fifth append of a backlog times out. After a store has hung, a backlog needs up to 24 appends to reach full batches.

**Test.** `TestArchiveCatchesUpOverASlowLink`. With the finder's script the archive was complete after 80 s, of which 40 s were the timeouts of four halvings.
