# A region is cut off from the other two, and returns 20 s later. Choose it with --region.
extends: steady.yaml
warm_up: 30s
duration: 50s
faults:
  - {at: 5s, duration: 20s, target: a, inject: {kind: isolate}}
