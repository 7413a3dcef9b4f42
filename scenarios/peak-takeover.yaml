# One region loss at Zimlo's full peak, with full-size payloads, in under three minutes.
# It needs 32 cores, 64 GiB of memory and about 40 GiB of disk.
extends: zimlo.yaml
warm_up: 12s
duration: 40s
drain_timeout: 1s
workload: {preload_duration: 35s}
faults:
  - {at: 18s, target: a, inject: {kind: crash}}
