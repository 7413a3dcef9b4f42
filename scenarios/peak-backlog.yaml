# The worst backlog, for 32 cores: a region crashes with 30,000 calls open at one provider, which
# answers 500 status queries a second. For the default strategy, add
# --set cluster.provider_config.reconciliation_strategy=auto.
extends: zimlo.yaml
warm_up: 10s
duration: 100s
drain_timeout: 1s
cluster:
  provider_config: {reconciliation_strategy: query}
workload: {preload_duration: 35s}
providers:
  - {name: airline, call_share: 0.98, mean_latency: 3s, max_latency: 20s}
  - {name: email, call_share: 0.02, deduplicates: false}
faults:
  - {at: 5s, target: a, inject: {kind: crash}}
# The resolution limit is the takeover, 30,000 queries at 90% of the cap, and 10 s.
expect: {max_resolution: 80s, query_cap_respected: true, min_calls_per_second: null}
