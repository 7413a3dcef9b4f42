# A server's disk has a twentieth of the throughput that it used. At this load most of that is
# partly filled pages, which larger batches save.
extends: ../base/slow-region.yaml
cluster: {disk: throttled}
faults:
  - {at: 12s, duration: 30s, target: a, inject: {kind: slow_disk, throughput: {fraction: 0.05}}}
