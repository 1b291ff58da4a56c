# A restored sequencer dropped a revocation while the readers were silent

- **Found by** a review of the documents' limits, and reproduced by an independent test of the core log (model-labelled).
- **Symptom.** The CRLs lost an acknowledged revocation. The readers that held it returned, and stayed ready without an error.
- **Cause.** The check did not wait for readers, and both sides compared only the number of events.
- **Fix.** The check [waits for every reader](rollback-silent-mirrors.md). Sequencer and reader compare the reader's last 64
  events, and the reader's error no longer advises to erase it.
- **Test.** `TestRestartedGroupWaitsForEveryReader`, `TestReaderRejectsReusedEventPositions`.
