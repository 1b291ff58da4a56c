# A reader with a slow disk never recorded a seal

- **Found by** an independent test of the [fix for slow links](seal-record-slow-readers.md) (model-labelled).
- **Symptom.** With 1.1 s per fsync on the readers, and 3 mirrors without `add-seal`, nothing was issued.
- **Cause.** That fix wrote a repeated record again whenever it had entries, so every retry exceeded the timeout of 2 s too.
- **Fix.** A record that the process has made durable is written again only with more entries, so a retry succeeds. It costs nothing.
- **Test.** `TestRepeatedSealRecordIsWrittenOnlyWithMoreEntries`.
