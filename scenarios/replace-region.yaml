# The only server of region c is lost permanently, and a server in the new region d replaces it. The
# loss of region a then shows that d holds every shard.
extends: base/small.yaml
duration: 80s
cluster: {servers_per_region: 2, spare_hosts: {c2: d}}
faults:
  - {at: 5s, target: c1, inject: {kind: crash}}
  - {at: 15s, duration: 0s, target: c2, inject: {kind: add_nodes}}
  - {at: 25s, duration: 0s, target: c1, inject: {kind: remove_nodes}}
  - {at: 65s, target: a, inject: {kind: crash}}
