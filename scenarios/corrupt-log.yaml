# A region returns with a flipped byte in its log, and must repair it from its peers before another
# region is lost.
# Short segments put the damage before the last one, where it cannot pass for a torn write.
extends: base/frequent-snapshots.yaml
duration: 55s
faults:
  - at: 5s
    duration: 5s
    target: a
    inject: {kind: crash, flip_byte_in: "log/*.segment"}
    expect_log: "The log has lost its records"
  - {at: 40s, target: b, inject: {kind: crash}}
