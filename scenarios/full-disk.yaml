# A region's disk fills completely and is freed. The loss of another region shows that it has
# recovered.
extends: base/small.yaml
duration: 70s
cluster: {disk: limited}
faults:
  - {at: 5s, duration: 20s, target: a, inject: {kind: fill_disk}, expect_log: "No space left"}
  - {at: 55s, target: b, inject: {kind: crash}}
