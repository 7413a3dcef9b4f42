# Wall clocks are minutes apart and jump by an hour, while leadership moves between the regions.
extends: base/small.yaml
duration: 80s
cluster: {shiftable_clocks: true}
faults:
  - {at: 2s, target: a, inject: {kind: shift_clock, offset_seconds: 300}}
  - {at: 2s, target: b, inject: {kind: shift_clock, offset_seconds: -420}}
  - {at: 10s, duration: 15s, target: a, inject: {kind: isolate}}
  - {at: 35s, duration: 8s, target: c, inject: {kind: shift_clock, offset_seconds: 3600}}
  - {at: 50s, duration: 15s, target: c, inject: {kind: shift_clock, offset_seconds: -3600}}
  - {at: 55s, target: b, inject: {kind: crash}}
