# For 32 cores: at the full peak, a region can receive but not send.
extends: peak-takeover.yaml
faults:
  - {at: 18s, target: a, inject: {kind: cut_link, direction: outbound}}
expect: {max_takeover: 10s}
