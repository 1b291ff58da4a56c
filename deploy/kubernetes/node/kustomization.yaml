# One set of nodes. Each overlay renames it, and so selects the Secret that holds one archive per node.
resources:
  - node.yaml
