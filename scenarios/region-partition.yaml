# A region is cut off from the others at over 600 calls/s, but still reaches clients and providers.
# It must refuse every write and admit no call until the partition heals.
extends: base/small.yaml
warm_up: 15s
duration: 40s
workload: {starts_per_second: 44}
faults:
  - {at: 10s, duration: 20s, target: a, inject: {kind: isolate}}
expect: {min_calls_per_second: 600, stale_work_refused: true}
