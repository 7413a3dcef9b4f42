# Under load, one region after the other is slow in another way: its links' delay, their bandwidth,
# its path to the providers, its CPU, its disk and its workers. Each fault may cause one stall of at
# most 5 s, and no heal may cause any.
extends: base.yaml
duration: 215s
cluster: {disk: throttled}
faults:
  - {at: 5s, duration: 15s, target: a, inject: {kind: slow_links, delay: 300ms}}
  - {at: 40s, duration: 15s, target: b, inject: {kind: slow_links, throughput: {fraction: 0.5}}}
  - {at: 80s, duration: 15s, target: c, inject: {kind: slow_links, to: providers, delay: 2s}}
  - {at: 115s, duration: 15s, target: a, inject: {kind: limit_cores, cores: 1}}
  - {at: 150s, duration: 15s, target: b, inject: {kind: slow_disk, sync_delay: 300ms}}
  - {at: 185s, duration: 15s, target: c, inject: {kind: duty_cycle, processes: workers, run: 5ms, stop: 795ms}}
expect: {max_takeover: 5s, max_heal_takeover: 0s, max_stalls: 6}
