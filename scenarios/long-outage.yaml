# A region is down for many snapshot intervals. The others' disk use must level off, and the region
# must catch up from snapshots before another is lost.
extends: base/frequent-snapshots.yaml
duration: 300s
cluster: {retention: 30s}
faults:
  - {at: 5s, duration: 4m, target: a, inject: {kind: crash}, expect_log: "Downloading a checkpoint"}
  - {at: 280s, target: b, inject: {kind: crash}}
expect:
  # Growth at a constant rate would be about 40%.
  resources: {max_disk_growth_percent: 10}
