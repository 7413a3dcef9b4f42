# For 32 cores: a region returns with an empty disk at peak load. The loss of another region shows
# that it has caught up.
extends: zimlo.yaml
warm_up: 10s
duration: 130s
drain_timeout: 1s
workload: {preload_duration: 35s}
faults:
  - {at: 5s, duration: 15s, target: c, inject: {kind: crash, disk: empty}}
  - {at: 110s, target: b, inject: {kind: isolate}}
expect: {max_takeover: 3s, max_heal_takeover: 0s}
