# One mirror that is read from a bucket kept the sequencer from starting

- **Found by** reading the rollback check against Sunlight's documented deployments (model-labelled).
- **Symptom.** After the first start or a restart of the whole group, the leader waited for that mirror without end. The first version did not.
- **Cause.** The check asks each `monitoring_url` for two paths that only Heliotrope's mirrors serve, and took only 404 for their absence. A bucket
  that the public may not list answers 403.
- **Fix.** 403 also selects the query that every tlog-mirror answers. That one goes to the submission URL, so a gateway that refuses everything
  still counts as silence, and so does 403 for `/checkpoint`.
- **Cost.** None.
- **Test.** `TestMirrorThatIsReadFromABucketPassesTheRollbackCheck`. Neither Sunlight nor a real bucket was run.
