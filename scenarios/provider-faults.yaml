# One provider is slow, then down, then answers 429. The others must keep their call delay.
extends: base/small.yaml
duration: 95s
faults:
  - {at: 5s, duration: 15s, inject: {kind: degrade_provider, provider: card, condition: slow}}
  - {at: 30s, duration: 15s, inject: {kind: degrade_provider, provider: card, condition: down}}
  - {at: 65s, duration: 15s, inject: {kind: degrade_provider, provider: card, condition: throttled}}
expect: {max_call_delay_p99: 250ms}
