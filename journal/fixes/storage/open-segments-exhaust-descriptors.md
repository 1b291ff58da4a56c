# Open segments used up the descriptors of a mirror

**Found by** an independent test of mirrors and storage (model-labelled).

**Symptom.** With a descriptor limit near the number of local segments, one client that read one tile of each segment left every
mirror at "too many open files", and issuance stopped.

**Cause.** Each log kept up to 4,096 segments open whatever `RLIMIT_NOFILE` was.

**Fix.** The logs of a node share a quarter of the limit. The state database had the same mistake with its 4,000 tables, and gets
another quarter.

**Cost.** Under a low limit, more reads of old segments open a file first. The systemd unit's limit changes nothing for 9 logs or fewer.

**Test.** `TestOpenSegmentsStayWithinTheDescriptorLimit`.
