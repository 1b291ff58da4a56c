# The size of batch records

## Problem
A batch record took 19.5 KB: two subtrees with four signatures of 2,420 bytes each. Four rounds a second made 6.8 GB a day at any load, on each sequencer replica and reader and in
the archive, for 10 days. At 70 orders/s that is 12 times the log. Such records filled the disk in a restore of 10 million orders, and shorter rounds would multiply them.

## Options
The figures are computed from the sizes, for 70 orders/s.

| Option | GB a day | Outcome |
|---|---|---|
| Only the needed cosignatures | 6.8 | A record already has just the CA's and a minimal quorum's. |
| **One subtree that contains the whole interval** | 3.4 | Chosen. It also saves a third of the signatures. The draft describes two subtrees, but not normatively, and a verifier accepts any. |
| No CA signature; sign again on demand | 2.6 | Readers have no key, and a certificate's bytes would change. |
| **Also a longer interval at a low load: 460 ms** | 1.9 | Chosen. An order waits up to 160 ms longer than under the two former timers. |
| An interval of 850 ms | 1.0 | Another 0.4 s for each order, to save 9 GB on a node. Not chosen; `maxIntervalFactor` sets it. |

A long interval would make a client that orders certificates one after another slow. So 4 entries a second, with a burst of 120, get rounds of 50 ms. The worst day below 800 orders/s then has 3.4 GB, at exactly 4 orders/s.
I got this wrong twice. At first the credit paid for whole rounds, so a storm began with 20 s of needlessly short ones. Then it accrued at 2 a second, and an independent test (model-labelled) that issues
1,024 certificates in sequence took 490 s, twice as long as before.

## When one subtree is wrong
If the interval contains a multiple of a high power of two, the single subtree reaches back that far, in the worst case to index 0. A mirror that joined a pruned log rejects a subtree that starts before its
first segment, so three such mirrors would stall issuance for good. A single subtree therefore stays within one segment of 65,536 entries, and an interval across a boundary gets the draft's pair. That also bounds
a proof to 16 hashes. At 50,000/s one or two rounds of 26 have a pair.

## Reading both kinds
A reader derived a certificate's subtree from the record's interval, which is in the frame's header. The subtree of a [cumulative round](pipelined-rounds.md) does not follow from that.
A field in the header would need a new version of the file format, and a file may mix both kinds, since old records are copied between nodes. So the reader takes the subtree from the record, and keeps
the last 4,096 in a cache. A frontend needs that record for its signatures anyway.
