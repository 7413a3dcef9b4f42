# Zimlo's peak on three machines of eight cores, for `baton distributed-test`. It is the baseline of
# scale-machines-3x.yaml. Payloads and the log are shrunk to fit 8 GiB of disk for each server.
extends: zimlo.yaml
warm_up: 45s
duration: 70s
drain_timeout: 1s
cluster:
  server_config: {snapshot_interval_bytes: 268435456}
workload: {request_bytes: 100, preload_duration: 75s}
providers:
  - {name: airline, call_share: 0.50, reply_bytes: 100}
  - {name: hotel, call_share: 0.25, reply_bytes: 100}
  - {name: card, call_share: 0.15, reply_bytes: 100}
  - {name: email, call_share: 0.10, reply_bytes: 100, deduplicates: false}
faults: []
expect: {max_takeover: 3s, max_call_delay_p99: 250ms}
