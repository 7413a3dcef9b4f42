# A region returns with an empty disk to stores with a large index of finished tasks.
# First run: benchmarks/datapath/run generate /var/tmp/baton-aged-small 3 3 21 0
extends: base/light.yaml
duration: 60s
cluster:
  initial_data_directory: /var/tmp/baton-aged-small
  retention: 3m
  server_config: {shard_count: 3, id_retention: 21m, snapshot_interval_bytes: 1048576}
faults:
  - {at: 20s, duration: 5s, target: a, inject: {kind: crash, disk: empty}}
  - {at: 50s, target: b, inject: {kind: crash}}
