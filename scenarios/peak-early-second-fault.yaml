# The main job, in which the second region is isolated 20 s after the first one's restart.
extends: main-job.yaml
duration: 115s
faults:
  - {at: 25s, duration: 45s, target: a, inject: {kind: crash}}
  - {at: 90s, target: b, inject: {kind: isolate}}
expect: {max_peak_call_delay: 1s, max_heal_peak_call_delay: 400ms}
