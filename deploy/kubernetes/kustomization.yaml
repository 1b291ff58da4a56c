namespace: mtca
resources: [sequencer, shard-1, wal-archive, frontend, reader, network.yaml]
