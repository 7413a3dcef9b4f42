# Raises the starts in steps of 15 s, to ten times the capacity. The report's periods are the curve
# of completed calls against offered load.
extends: ../base/overload-one-core.yaml
duration: 110s
faults:
  - {at: 15s, duration: 15s, inject: {kind: overload, multiplier: 2}}
  - {at: 30s, duration: 15s, inject: {kind: overload, multiplier: 4}}
  - {at: 45s, duration: 15s, inject: {kind: overload, multiplier: 8}}
  - {at: 60s, duration: 15s, inject: {kind: overload, multiplier: 16}}
  - {at: 75s, duration: 15s, inject: {kind: overload, multiplier: 24}}
expect:
  # The first step's tasks have not reached their full rate of calls when it ends.
  overload: {min_surge_calls_per_second: 3300}
