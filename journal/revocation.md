# Finding the certificates of a compromised key, and partitioning CRLs

## Problem
A compromised key's other certificates must be revoked, among about 42 million unexpired ones, without a cost to issuance.

## Options
- *An index by key hash.* One random-key write per certificate on every replica, for an event that is rare. Not built.
- *A search of the log.* Entries hold the key hash, so nothing more is stored. `BenchmarkKeyScan`, three runs on a shared
  machine at load average 97: 907,000, 954,000 and 881,000 entries/s on one core, so about 47 s for 42 million. The guess
  beforehand was 10 to 20 s. Chosen: the deadline is 24 hours, and one search serves all keys blocked meanwhile, so a
  subscriber who reports keys in a loop occupies one core at most.

Entries in flight need no second search. Blocking the key is a Raft command, so each entry is either before it and in the
searched range, or after it and logged as a null entry. The price is one map look-up per entry.

## CRL partitions
A certificate names its CRL before it has a serial number, so serial ranges cannot be the partitions. A hash of the key or
the names would make neighboring entries differ in one more field. The hour of `notAfter` modulo 16 is the same for
neighboring entries.

All 16 CRLs are signed together under one committed number. `BenchmarkSignCRLs` with ML-DSA-44, same machine: 11 to 13 ms
when empty, and 0.49 to 0.52 s with 100,000 revocations. Tracking each partition by itself would save little, so the
leader instead pauses for 10 times as long as the last set took.

A new leader does not sign its predecessor's record again. It commits a new one, which avoids having to keep the exact
contents of an old CRL while expired revocations are deleted.

## Time until a revocation is in the CRLs

With both readers 160 ms from the sequencer and 100 revocations a second for 5 minutes, each was in both readers' CRLs within 3.3 s, and half
within 1.1 s, across a crash of a reader and one of the leader (one run of `mtca dev` on a shared machine with 32 cores).
