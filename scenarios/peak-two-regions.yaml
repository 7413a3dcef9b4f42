# For 32 cores: two regions carry the peak load for 15 minutes, within the call delay targets.
extends: zimlo.yaml
duration: 910s
faults:
  - {at: 5s, target: a, inject: {kind: crash}}
expect:
  max_takeover: 3s
  # 1.25 times the round trip between b and c.
  max_call_delay_p50: 75ms
  max_call_delay_p99: 250ms
  resources: {max_resident_mib: 8192, max_resident_growth_percent: 10, max_disk_growth_percent: 10}
