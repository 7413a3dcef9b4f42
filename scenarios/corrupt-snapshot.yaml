# A region returns with a flipped byte in a snapshot, and must repair it from its peers before
# another region is lost.
extends: base/frequent-snapshots.yaml
duration: 55s
faults:
  - at: 5s
    duration: 1s
    target: a
    inject: {kind: crash, flip_byte_in: "shards/*/state/*.sst"}
    expect_log: "(?i)corrupt|checksum"
  - {at: 40s, target: b, inject: {kind: crash}}
