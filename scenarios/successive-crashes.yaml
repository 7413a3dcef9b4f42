# Each region crashes in turn, after the previous one has returned.
extends: base/small.yaml
duration: 110s
faults:
  - {at: 5s, duration: 15s, target: a, inject: {kind: crash}}
  - {at: 40s, duration: 15s, target: b, inject: {kind: crash}}
  - {at: 75s, duration: 15s, target: c, inject: {kind: crash}}
