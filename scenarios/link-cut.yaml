# Two regions lose the link between them, while both reach the third.
extends: base/small.yaml
duration: 45s
faults:
  - {at: 5s, duration: 30s, target: a, inject: {kind: cut_link, peer: b}}
