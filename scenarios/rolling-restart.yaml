# Every server and worker is stopped with SIGTERM and started again. No call may be late, and none
# may be left for an operator.
extends: base/small.yaml
duration: 75s
faults:
  - {at: 5s, duration: 0s, target: all, inject: {kind: restart}}
expect: {max_takeover: 0s, max_heal_takeover: 0s}
