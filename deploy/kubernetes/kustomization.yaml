namespace: mtca
resources: [sequencer, shard-1, frontend, reader, network.yaml]
