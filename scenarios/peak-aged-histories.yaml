# For 32 cores and 80 GiB of disk: peak-aged.yaml with an hour's finished tasks too. It retains every
# task that it starts, so its payloads are smaller.
# First run: benchmarks/datapath/run generate /var/tmp/baton-aged 24 60 1440 0
extends: peak-small-payloads.yaml
duration: 160s
cluster:
  initial_data_directory: /var/tmp/baton-aged
  retention: 1h
  server_config: {id_retention: 1d}
faults:
  - {at: 30s, duration: 10s, target: c, inject: {kind: crash, disk: empty}}
  - {at: 135s, target: b, inject: {kind: isolate}}
