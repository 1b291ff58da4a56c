# Many restarts made a shard with intact disks report a rollback

- **Found by** an independent test of restores (model-labelled).
- **Symptom.** A shard was killed before it recorded a copy of its accounts, and restarted 35 times without the sequencer. It then required an override.
- **Cause.** [The previous fix](restarts-hid-a-shard-rollback.md) took every unrecorded copy of a forgotten history for lost.
- **Fix.** While copies are pending, the leader of an unchecked history commits the last entry of the checked one. A copy up to that entry is not lost.
- **Cost.** One field of the metadata, and one command after such a restart.
- **Test.** `TestManyRestartsAfterAnUnrecordedCopyReportOnlyALoss`.
