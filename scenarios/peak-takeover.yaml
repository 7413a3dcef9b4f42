# One region loss at Zimlo's full peak, with full-size payloads, in about three minutes.
# It needs 32 cores, 128 GiB of memory and about 60 GiB of disk.
extends: zimlo.yaml
warm_up: 12s
duration: 40s
drain_timeout: 1s
workload: {preload_duration: 60s}
faults:
  - {at: 18s, target: a, inject: {kind: crash}}
