# 60,000 waiting tasks are signalled at once.
extends: ../base/overload-limits.yaml
duration: 55s
cluster: {client_failover: sdk}
workload: {waiting_task_count: 60000, preload_duration: 60s}
faults:
  - {at: 5s, duration: 0s, target: all, inject: {kind: signal_waiting_tasks}}
expect:
  overload_refused: false
  # The burst gets what the usual load leaves of 90% of the capacity, and 10 s more.
  max_signal_burst: 50s
  overload: {max_recovery: 50s}
