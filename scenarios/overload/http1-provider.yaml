# Providers speak only HTTP/1.1. The largest takes 20 s a call for two minutes, and recovers.
extends: ../base/provider-backlog.yaml
duration: 200s
cluster:
  provider_config: {http_version: "1.1"}
faults:
  - {at: 1s, duration: 120s, inject: {kind: degrade_provider, provider: airline, condition: slow}}
