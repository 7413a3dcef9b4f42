# Each region has two servers. One crashes and returns, and then another region is lost.
extends: base/small.yaml
warm_up: 15s
duration: 60s
cluster: {servers_per_region: 2}
faults:
  - {at: 5s, duration: 15s, target: a2, inject: {kind: crash}}
  - {at: 45s, target: b, inject: {kind: crash}}
