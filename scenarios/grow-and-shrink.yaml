# The cluster grows from three servers to six, and shrinks again. No call may be late.
extends: base/small.yaml
duration: 120s
cluster: {servers_per_region: 2, spare_hosts: {a2: a, b2: b, c2: c}}
faults:
  - {at: 5s, duration: 0s, target: a2, inject: {kind: add_nodes}}
  - {at: 5s, duration: 0s, target: b2, inject: {kind: add_nodes}}
  - {at: 5s, duration: 0s, target: c2, inject: {kind: add_nodes}}
  - {at: 60s, duration: 0s, target: a1, inject: {kind: remove_nodes}}
  - {at: 60s, duration: 0s, target: b1, inject: {kind: remove_nodes}}
  - {at: 60s, duration: 0s, target: c2, inject: {kind: remove_nodes}}
expect: {max_takeover: 0s, max_heal_takeover: 0s}
