# Raises the starts in steps of 15 s, to ten times the capacity. The report's periods
# are the curve of completed calls against offered load.
extends: ../base/overload-limits.yaml
duration: 110s
faults:
  - {at: 10s, duration: 15s, inject: {kind: overload, multiplier: 1.5}}
  - {at: 25s, duration: 15s, inject: {kind: overload, multiplier: 2.5}}
  - {at: 40s, duration: 15s, inject: {kind: overload, multiplier: 4}}
  - {at: 55s, duration: 15s, inject: {kind: overload, multiplier: 8}}
  - {at: 70s, duration: 15s, inject: {kind: overload, multiplier: 14}}
expect:
  # The first step's tasks have not reached their full rate of calls when it ends.
  overload: {min_surge_calls_per_second: 7500}
