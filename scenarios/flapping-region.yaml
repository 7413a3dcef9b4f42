# A region loses or regains its peers every 15 s.
extends: base/small.yaml
duration: 125s
faults:
  - {at: 5s, duration: 15s, target: a, inject: {kind: isolate}}
  - {at: 35s, duration: 15s, target: a, inject: {kind: isolate}}
  - {at: 65s, duration: 15s, target: a, inject: {kind: isolate}}
  - {at: 95s, duration: 15s, target: a, inject: {kind: isolate}}
