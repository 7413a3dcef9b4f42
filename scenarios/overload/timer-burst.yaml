# The timers of 60,000 further tasks are due in the same second.
extends: ../base/overload-limits.yaml
duration: 55s
cluster: {client_failover: sdk}
workload: {waiting_task_count: 60000, preload_duration: 60s, waiting_tasks_due_after: 85s}
expect:
  overload_refused: false
  # The burst's own calls are late, and count as calls to healthy providers.
  overload: {max_call_delay_p99: 30s}
