# A lagging reader denied a checkpoint and a landmark proof

- **Found by** an independent test of the mirrors and their storage (model-labelled).
- **Symptom.** A reader that was behind, and could not reach the sequencer, responded with 404 for a first checkpoint and a landmark proof that the other reader served.
- **Cause.** Only tiles and consistency proofs asked the sequencer before a 404.
- **Fix.** So do a first checkpoint, a later landmark and a later log. A head has no landmark numbers, so a landmark is denied only once the reader has all events of that head.
- **Side effect.** An independent test found that a mirror with `floor_from_checkpoint` then stayed unready after a restart without the sequencer, for logs that were never opened. Such a log
  no longer counts if a peer quorum has none of it (`TestUnusedLogWithoutAMinimumSizeKeepsTheMirrorReady`). A mirror with fewer than 2 peers still waits.
- **Cost.** Such a 404 takes up to 0.1 s, as it shares a query with others. While the sequencer is down, a request for the next log gets 503, after up to 3 s.
- **Test.** `TestReaderDeniesNothingWithoutTheSequencer`.
