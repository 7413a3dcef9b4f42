# The baseline of scale-3x.yaml: three servers with two cores each. A region crashes near the end.
extends: zimlo.yaml
warm_up: 60s
duration: 60s
cluster: {cores_per_region: 2, pin_hosts: true}
workload:
  starts_per_second: 200
  status_reads_per_second: 800
  preloaded_task_count: 40000
  preload_duration: 100s
faults:
  - {at: 40s, target: a, inject: {kind: crash}}
expect: {max_takeover: 3s, max_call_delay_p99: 250ms, min_calls_per_second: 2850}
