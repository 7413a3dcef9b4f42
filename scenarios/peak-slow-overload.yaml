# For 32 cores: when all regions are overloaded, no task may move. The starts would make 90,000
# calls/s, twice the 45,000 that these cores are meant to carry. Tasks last 30 s, so that the calls
# rise soon after the starts.
extends: base/slow-region-at-peak.yaml
workload:
  task_duration: {min: 20s, mean: 30s, max: 5m}
  preloaded_task_count: 60000
  preload_duration: 25s
faults:
  - {at: 15s, duration: 90s, inject: {kind: overload, multiplier: 3}}
expect: {overload_refused: true, owners_unchanged: true, max_takeover: null, max_heal_takeover: 30s, max_stalls: null}
