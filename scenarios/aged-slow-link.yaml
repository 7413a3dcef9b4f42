# A region returns with an empty disk over links of 200 KB/s. The loss of another region, on the
# same links, shows that it has copied its state.
# First run: benchmarks/datapath/run generate /var/tmp/baton-aged-tiny 3 0 30 0
extends: base/light.yaml
duration: 150s
cluster:
  initial_data_directory: /var/tmp/baton-aged-tiny
  retention: 1m
  server_config: {shard_count: 3, id_retention: 30m, snapshot_interval_bytes: 1048576}
workload: {starts_per_second: 2}
faults:
  - {at: 20s, duration: 5s, target: a, inject: {kind: crash, disk: empty}}
  - {at: 21s, target: a, inject: {kind: slow_links, throughput: {megabytes_per_second: 0.2}}}
  - {at: 140s, target: b, inject: {kind: crash}}
