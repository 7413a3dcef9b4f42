# A region loses its providers but not its peers, so it must hand over its shards.
extends: base/small.yaml
duration: 55s
faults:
  - {at: 5s, duration: 35s, target: a, inject: {kind: cut_providers}}
