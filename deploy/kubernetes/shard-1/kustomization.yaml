resources: [../node]
labels:
  - pairs: { app.kubernetes.io/component: shard-1 }
    includeSelectors: true
replicas:
  - { name: node, count: 5 }
patches:
  - target: { kind: StatefulSet }
    patch: |
      - { op: replace, path: /spec/serviceName, value: shard-1 }
      - { op: replace, path: /spec/template/spec/volumes/0/secret/secretName, value: shard-1 }
      - { op: add, path: /spec/template/spec/affinity/podAntiAffinity/requiredDuringSchedulingIgnoredDuringExecution/0/labelSelector/matchLabels/app.kubernetes.io~1component, value: shard-1 }
  - target: { name: node }
    patch: |
      - { op: replace, path: /metadata/name, value: shard-1 }
