# For 32 cores: twice the load must lead to refused starts while running tasks go on. Set --rate to
# the highest load at which peak-steady.yaml holds the call delay.
extends: zimlo.yaml
duration: 6m
faults:
  - {at: 5s, duration: 4m, inject: {kind: overload, multiplier: 2}}
expect: {overload_refused: true, owners_unchanged: true, max_takeover: null, max_heal_takeover: 30s}
