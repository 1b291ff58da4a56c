resources: [../node]
labels:
  - pairs: { app.kubernetes.io/component: frontend }
    includeSelectors: true
replicas:
  - { name: node, count: 2 }
patches:
  - target: { kind: StatefulSet }
    patch: |
      - { op: replace, path: /spec/serviceName, value: frontend }
      - { op: replace, path: /spec/template/spec/volumes/0/secret/secretName, value: frontend }
      - { op: add, path: /spec/template/spec/affinity/podAntiAffinity/requiredDuringSchedulingIgnoredDuringExecution/0/labelSelector/matchLabels/app.kubernetes.io~1component, value: frontend }
  - target: { name: node }
    patch: |
      - { op: replace, path: /metadata/name, value: frontend }
