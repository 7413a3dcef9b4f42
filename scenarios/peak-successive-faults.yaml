# Six silent crashes and six isolations at peak load, for 32 cores. Each region fails four times.
extends: zimlo.yaml
duration: 720s
faults:
  - {at: 5s, duration: 10s, target: a, inject: {kind: crash}}
  - {at: 65s, duration: 10s, target: b, inject: {kind: isolate}}
  - {at: 125s, duration: 10s, target: c, inject: {kind: crash}}
  - {at: 185s, duration: 10s, target: a, inject: {kind: isolate}}
  - {at: 245s, duration: 10s, target: b, inject: {kind: crash}}
  - {at: 305s, duration: 10s, target: c, inject: {kind: isolate}}
  - {at: 365s, duration: 10s, target: a, inject: {kind: crash}}
  - {at: 425s, duration: 10s, target: b, inject: {kind: isolate}}
  - {at: 485s, duration: 10s, target: c, inject: {kind: crash}}
  - {at: 545s, duration: 10s, target: a, inject: {kind: isolate}}
  - {at: 605s, duration: 10s, target: b, inject: {kind: crash}}
  - {at: 665s, duration: 10s, target: c, inject: {kind: isolate}}
expect: {max_median_takeover: 2s, max_takeover: 3s, max_heal_takeover: 0s}
