# For 32 cores: in 30 minutes at peak load with 20 ms of jitter and 1% packet loss, no task may
# change its owner, and memory and disk use must stay level.
extends: zimlo.yaml
duration: 30m
network: {jitter: 20ms, loss_percent: 1}
# The providers hold their keys in memory.
providers:
  - {name: airline, call_share: 0.50, key_retention: 10m}
  - {name: hotel, call_share: 0.25, key_retention: 10m}
  - {name: card, call_share: 0.15, key_retention: 10m}
  - {name: email, call_share: 0.10, key_retention: 10m, deduplicates: false}
faults: []
expect:
  owners_unchanged: true
  resources: {max_resident_mib: 8192, max_resident_growth_percent: 10, max_disk_growth_percent: 10}
