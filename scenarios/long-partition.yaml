# A partition of five minutes, by which time TCP has backed off for minutes. The loss of another
# region shows that the first one has caught up.
extends: base/small.yaml
duration: 360s
faults:
  - {at: 5s, duration: 5m, target: a, inject: {kind: isolate}}
  - {at: 340s, target: b, inject: {kind: crash}}
