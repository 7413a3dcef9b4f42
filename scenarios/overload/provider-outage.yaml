# The provider of 80% of the calls is down for two minutes. Its return must not delay other calls.
extends: ../base/provider-backlog.yaml
duration: 200s
faults:
  - {at: 1s, duration: 120s, inject: {kind: degrade_provider, provider: airline, condition: down}}
