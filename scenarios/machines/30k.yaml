# The main job on three machines of 8 cores, for `baton distributed-test`. Inject its faults
# yourself: a region's power loss at 25 s, its return at 70 s, and the next one's isolation at 150 s.
# Payloads and the log are shrunk to fit 8 GiB of disk for each server.
extends: ../main-job.yaml
cluster:
  server_config: {snapshot_interval_bytes: 402653184}
  worker_java_options: [-Xmx6g]
workload: {request_bytes: 300}
providers:
  - {name: airline, call_share: 0.50, reply_bytes: 300}
  - {name: hotel, call_share: 0.25, reply_bytes: 300}
  - {name: card, call_share: 0.15, reply_bytes: 300}
  - {name: email, call_share: 0.10, reply_bytes: 300, deduplicates: false}
faults: []
# The growth target: no stall but one of at most 2 s, at either fault.
expect: {max_takeover: 2s, max_heal_takeover: 0s, max_stalls: 1, max_call_delay_p99: 250ms}
