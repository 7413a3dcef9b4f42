# A random mix of faults, one at a time. Each --seed draws another.
extends: base/frequent-snapshots.yaml
duration: 5m
cluster: {disk: volatile, shiftable_clocks: true, retention: 1m}
random_faults:
  mean_gap: 20s
  choices:
    - {duration: 10s, inject: {kind: crash}}
    - {duration: 10s, inject: {kind: crash, disk: synced_only}}
    - {duration: 10s, inject: {kind: crash, disk: empty}}
    - {duration: 4s, inject: {kind: kill, processes: server}}
    - {duration: 4s, inject: {kind: kill, processes: workers}}
    - {duration: 1s, inject: {kind: pause, processes: server}}
    - {duration: 4s, inject: {kind: pause, processes: workers}}
    - {duration: 8s, inject: {kind: pause}}
    - {duration: 1s, inject: {kind: isolate}}
    - {duration: 10s, inject: {kind: isolate}}
    - {duration: 10s, inject: {kind: cut_link, direction: inbound}}
    - {duration: 10s, inject: {kind: cut_link, direction: outbound}}
    - {duration: 10s, inject: {kind: cut_providers}, after_metric: {series: baton_shard_leaders, at_least: 1}}
    - {duration: 10s, inject: {kind: shift_clock, offset_seconds: -600}}
    - {duration: 5s, inject: {kind: degrade_provider, provider: card, condition: down}}
