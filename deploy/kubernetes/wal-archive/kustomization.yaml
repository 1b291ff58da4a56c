resources: [../node]
labels:
  - pairs: { app.kubernetes.io/component: wal-archive }
    includeSelectors: true
replicas:
  - { name: node, count: 1 }
patches:
  - target: { kind: StatefulSet }
    patch: |
      - { op: replace, path: /spec/serviceName, value: wal-archive }
      - { op: replace, path: /spec/template/spec/volumes/0/secret/secretName, value: wal-archive }
      # The archive runs on a machine without a replica.
      - op: add
        path: /spec/template/spec/affinity/podAntiAffinity/requiredDuringSchedulingIgnoredDuringExecution/0/labelSelector/matchExpressions
        value: [{ key: app.kubernetes.io/component, operator: In, values: [sequencer, shard-1] }]
  - target: { name: node }
    patch: |
      - { op: replace, path: /metadata/name, value: wal-archive }
