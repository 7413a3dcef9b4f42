# A region's server is frozen for 1 s, 5 s and 90 s, and resumed after the takeover.
extends: base/small.yaml
duration: 145s
cluster:
  # Enough at normal latency. The slow provider exhausts it just before each pause.
  provider_config: {max_concurrent_calls_per_server: 80}
faults:
  - {at: 5s, duration: 1s, target: a, inject: {kind: pause, processes: server}}
  - {at: 20s, duration: 5s, target: b, inject: {kind: pause, processes: server}}
  - {at: 40s, duration: 90s, target: c, inject: {kind: pause, processes: server}}
  - {at: 2s, duration: 3s, inject: {kind: degrade_provider, provider: airline, condition: slow}}
  - {at: 17s, duration: 3s, inject: {kind: degrade_provider, provider: airline, condition: slow}}
  - {at: 37s, duration: 3s, inject: {kind: degrade_provider, provider: airline, condition: slow}}
expect: {stale_work_refused: true}
