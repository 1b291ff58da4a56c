# One protocol and format version in a cluster

- **Problem.** The previous binary could join a sequencer group. It reported itself ready, and halted later on an unknown command. Support for mixed
  versions had also made four safety checks pass whenever a peer looked old: continuity, seal records, a shard's history check and account leases.
- **Options.**
  - Keep rolling upgrades, with a version that Raft commits once every replica has it. Every rule would need a form for both versions, and a test of each pair.
  - A version in each message. Old programs ignore appended fields, so they would not refuse anything.
  - A version in the gRPC service name. The old program needs no change: its stream fails before any message, with an error that it already shows in its status.
- **Decision.** The service name holds the protocol version, and `owner.json` the format version, which both earlier releases already check. An upgrade
  across versions is one full stop and start.
- **Later.** The version moved to ALPN when [gRPC was removed](batch-period.md#grpc).
- **Detail.** Only `mtca serve` migrates the stamp. If `check-storage` did, checking a backup would make it unusable for the release that wrote it.
