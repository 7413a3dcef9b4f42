# One of a region's two servers is lost permanently, and its replicas are rebuilt on the other. The
# loss of region b then shows that a1 holds every shard.
extends: base/small.yaml
warm_up: 15s
duration: 80s
cluster: {servers_per_region: 2}
faults:
  - {at: 5s, target: a2, inject: {kind: crash}}
  - {at: 20s, duration: 0s, target: a2, inject: {kind: remove_nodes}}
  - {at: 65s, target: b, inject: {kind: crash}}
