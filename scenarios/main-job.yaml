# Zimlo's peak as a user would deploy it: security on, SDK code that builds each request from a 2 KB
# input and earlier replies, and clients that fail over as the SDK's client does. A region crashes
# and returns, and the next one is isolated. It needs 32 cores and about 60 GiB of disk.
extends: zimlo.yaml
warm_up: 30s
duration: 175s
drain_timeout: 1s
cluster:
  secure: true
  typed_tasks: true
  derived_requests: true
  client_failover: sdk
  # Shortened from 24 hours, to fit the disk.
  retention: 15s
workload: {preload_duration: 60s}
faults:
  - {at: 25s, duration: 45s, target: a, inject: {kind: crash}}
  - {at: 150s, target: b, inject: {kind: isolate}}
