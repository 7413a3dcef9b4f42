# A region's server and workers are frozen for 1 s, 5 s and 90 s, and resumed after the takeover.
extends: base/full-gateway-queue.yaml
faults:
  - {at: 0s, duration: 5s, inject: {kind: degrade_provider, provider: airline, condition: slow}}
  - {at: 5s, duration: 1s, target: a, inject: {kind: pause, processes: both},
     after_metric: {series: 'baton_open_calls{provider="airline"}', at_least: 54}}
  - {at: 15s, duration: 5s, inject: {kind: degrade_provider, provider: airline, condition: slow}}
  - {at: 20s, duration: 5s, target: b, inject: {kind: pause, processes: both},
     after_metric: {series: 'baton_open_calls{provider="airline"}', at_least: 54}}
  - {at: 35s, duration: 5s, inject: {kind: degrade_provider, provider: airline, condition: slow}}
  - {at: 40s, duration: 90s, target: c, inject: {kind: pause, processes: both},
     after_metric: {series: 'baton_open_calls{provider="airline"}', at_least: 54}}
