# main-job.yaml with faults of the workers alone: one is frozen for 2 s, and then a deployment
# replaces all three. Only the pause may cause a stall.
extends: main-job.yaml
duration: 170s
faults:
  - {at: 10s, duration: 2s, target: a, inject: {kind: pause, processes: workers}}
  - {at: 30s, target: a, inject: {kind: restart, processes: workers}}
  - {at: 75s, target: b, inject: {kind: restart, processes: workers}}
  - {at: 120s, target: c, inject: {kind: restart, processes: workers}}
expect: {max_takeover: 5s, max_stalls: 1}
