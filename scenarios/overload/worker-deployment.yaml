# A deployment stops each region's only worker with SIGTERM and then starts a new one, so its tasks
# move to the other regions and back to a cold JVM.
extends: base.yaml
duration: 80s
faults:
  - {at: 5s, target: a, inject: {kind: restart, processes: workers}}
  - {at: 30s, target: b, inject: {kind: restart, processes: workers}}
  - {at: 55s, target: c, inject: {kind: restart, processes: workers}}
expect: {max_stalls: 0, max_peak_call_delay: 400ms}
