# A region returns with a flipped byte in its log, and must repair it from its peers before another
# region is lost.
extends: base/small.yaml
duration: 55s
faults:
  - at: 5s
    duration: 5s
    target: a
    inject: {kind: crash, flip_byte_in: "log/*.segment"}
    expect_log: "The log has lost its records"
  - {at: 40s, target: b, inject: {kind: crash}}
