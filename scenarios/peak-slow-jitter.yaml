# For 32 cores: in 30 minutes with 20 ms of jitter and 1% packet loss, no region may count as slow.
extends: base/slow-region-at-peak.yaml
duration: 30m
network: {jitter: 20ms, loss_percent: 1}
# Smaller still, because the records of 30 minutes share the disk.
workload: {request_bytes: 150}
# The providers hold their keys in memory.
providers:
  - {name: airline, call_share: 0.50, reply_bytes: 150, key_retention: 10m}
  - {name: hotel, call_share: 0.25, reply_bytes: 150, key_retention: 10m}
  - {name: card, call_share: 0.15, reply_bytes: 150, key_retention: 10m}
  - {name: email, call_share: 0.10, reply_bytes: 150, key_retention: 10m, deduplicates: false}
faults: []
expect: {owners_unchanged: true, max_stalls: 0}
