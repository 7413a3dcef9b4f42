# Every region loses two thirds of its CPU for 140 s, as on a contended host, so the running tasks
# alone exceed the capacity. They must share it: none may wait for two minutes, move or be listed.
extends: ../base/overload-one-core.yaml
duration: 170s
# The checker's reads may be refused for the whole fault.
cluster: {retention: 4m}
# Few reads spare the load generator, which keeps every unanswered request.
workload: {status_reads_per_second: 100}
faults:
  - {at: 5s, duration: 140s, target: all, inject: {kind: duty_cycle, processes: both, run: 20ms, stop: 40ms}}
expect:
  max_heal_takeover: 10s
  # 90% of a third of the 6,000 calls/s that steps.yaml reaches.
  overload: {min_calls_per_second: 1800, max_call_delay_p99: 10s}
