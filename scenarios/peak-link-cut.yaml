# For 32 cores: at the full peak, two regions lose the link between them, while both reach the third.
extends: peak-takeover.yaml
faults:
  - {at: 18s, target: a, inject: {kind: cut_link, peer: b}}
expect: {max_takeover: 10s}
