# The targets for call delay, CPU and memory at peak load without faults, for 32 cores.
extends: zimlo.yaml
duration: 2m
faults: []
expect:
  # 1.25 times the quorum round trip of 40 ms, which two of the three regions have.
  max_call_delay_p50: 50ms
  max_call_delay_p99: 250ms
  owners_unchanged: true
  resources: {max_cpu_micros_per_call: 250, max_resident_mib: 8192}
