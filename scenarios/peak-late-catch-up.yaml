# For 32 cores: the peak on too few cores, so that a region that has returned may still have a
# backlog when the next one is isolated. The snapshot interval is scaled down with the payloads.
extends: peak-small-payloads.yaml
warm_up: 10s
duration: 115s
cluster: {cores_per_region: 7, server_config: {snapshot_interval_bytes: 268435456}}
faults:
  - {at: 5s, duration: 30s, target: b, inject: {kind: crash}}
  - {at: 90s, target: c, inject: {kind: isolate}}
