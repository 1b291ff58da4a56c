# Renewal information loaded the sequencer

**Found by** an independent check of recorded histories (model-labelled). Each request moved 13 KB between a reader and the sequencer. At 300 a second on a link of 10 Mbit/s, a reader stopped following and orders failed.

**Cause.** The frontend read the logged entry with the status page's method, which first asks the sequencer for its head. The frontend never used that result.

**Fix.** A method that reads only the entry. A serial number that the reader cannot locate still costs a small linearizable read, as the manual says.

**Cost.** None. Readers were already upgraded before frontends.

**Tests.** `TestStaleReaderServesOnlyRevocationsAndSignedData` reads an entry without a sequencer, and the readers in the frontend's tests have only the new method.
