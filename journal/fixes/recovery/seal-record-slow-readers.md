# Seal records stopped or slowed issuance on slow links

- **Found by** an independent test of [seal records](rollback-delayed-checkpoint.md) (model-labelled).
- **Symptom.** With readers at 10 Mbit/s and fewer than 3 mirrors that store records, one record of 4 MiB stopped issuance for good. With such mirrors,
  a load that needed 76% of the link finished only 21% of its orders within 10 s.
- **Cause.** The call had a fixed timeout of 2 s, and each retry queued the same entries again. If all readers were slow, all still received every entry twice.
- **Fix.** The signature never depends on a bulk transfer. A reader counts as slow from 0.5 s into one, and then gets only size and root, for 20 times as long
  as the transfer took. The timeout grows with the record.
- **Rejected.** Suspending every RPC's timeout while its request is sent: a client cannot tell the server's acknowledgment of bytes from the answer to a probe, and the link would stay full.
- **Cost.** A restore during a round costs a log number if all readers were slow.
- **Test.** `TestSlowReadersGetSealRecordsWithoutEntries`.
