# The main job's crash and return, without its second fault.
extends: main-job.yaml
duration: 100s
faults:
  - {at: 10s, duration: 45s, target: a, inject: {kind: crash}}
expect: {max_heal_peak_call_delay: 400ms}
