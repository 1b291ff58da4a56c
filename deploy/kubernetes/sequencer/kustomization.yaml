resources: [../node]
labels:
  - pairs: { app.kubernetes.io/component: sequencer }
    includeSelectors: true
replicas:
  - { name: node, count: 5 }
patches:
  - target: { kind: StatefulSet }
    patch: |
      - { op: replace, path: /spec/serviceName, value: sequencer }
      - { op: replace, path: /spec/template/spec/volumes/0/secret/secretName, value: sequencer }
      - { op: add, path: /spec/template/spec/affinity/podAntiAffinity/requiredDuringSchedulingIgnoredDuringExecution/0/labelSelector/matchLabels/app.kubernetes.io~1component, value: sequencer }
  - target: { name: node }
    patch: |
      - { op: replace, path: /metadata/name, value: sequencer }
