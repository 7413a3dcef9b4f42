# A region can receive but not send, then send but not receive. Last, one link fails one way.
extends: base/small.yaml
duration: 95s
faults:
  - {at: 5s, duration: 20s, target: a, inject: {kind: cut_link, direction: outbound}}
  - {at: 35s, duration: 20s, target: a, inject: {kind: cut_link, direction: inbound}}
  - {at: 65s, duration: 20s, target: a, inject: {kind: cut_link, peer: b, direction: outbound}}
