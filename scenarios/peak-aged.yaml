# For 32 cores: the peak on stores that are 7 hours old, which is a 24th of the default retentions.
# A region returns with an empty disk, and another fails while the first still copies the index.
# It retains every task that it starts, and needs an estimated 40 GiB of disk.
# First run: benchmarks/datapath/run generate /var/tmp/baton-aged 24 420
extends: peak-small-payloads.yaml
duration: 160s
cluster:
  initial_data_directory: /var/tmp/baton-aged
  retention: 1h
  server_config: {id_retention: 7h}
faults:
  - {at: 30s, duration: 10s, target: c, inject: {kind: crash, disk: empty}}
  - {at: 135s, target: b, inject: {kind: isolate}}
