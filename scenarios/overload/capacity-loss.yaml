# Every region loses three quarters of its CPU for 150 s, as on a contended host, so the running tasks
# alone exceed the capacity. They must share it: none may wait for two minutes, move or be listed.
extends: ../base/overload-limits.yaml
duration: 180s
# Few reads spare the load generator, which keeps every unanswered request.
workload: {status_reads_per_second: 100}
faults:
  - {at: 5s, duration: 150s, target: all, inject: {kind: limit_cores, processes: both, cores: 1}}
  - {at: 5s, duration: 150s, target: all, inject: {kind: duty_cycle, processes: both, run: 20ms, stop: 20ms}}
expect: {overload: null, max_heal_takeover: 20s}
