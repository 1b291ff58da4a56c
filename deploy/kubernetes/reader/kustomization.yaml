resources: [../node]
labels:
  - pairs: { app.kubernetes.io/component: reader }
    includeSelectors: true
replicas:
  - { name: node, count: 2 }
patches:
  - target: { kind: StatefulSet }
    patch: |
      - { op: replace, path: /spec/serviceName, value: reader }
      - { op: replace, path: /spec/template/spec/volumes/0/secret/secretName, value: reader }
      - { op: add, path: /spec/template/spec/affinity/podAntiAffinity/requiredDuringSchedulingIgnoredDuringExecution/0/labelSelector/matchLabels/app.kubernetes.io~1component, value: reader }
  - target: { name: node }
    patch: |
      - { op: replace, path: /metadata/name, value: reader }
