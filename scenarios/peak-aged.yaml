# For 32 cores and 80 GiB of disk: the main job on stores that remember a day's IDs. A region returns
# with an empty disk, and another fails while the first still copies the archive.
# First run: benchmarks/datapath/run generate /var/tmp/baton-aged 24 0 1440 0
extends: main-job.yaml
duration: 160s
cluster:
  initial_data_directory: /var/tmp/baton-aged
  server_config: {id_retention: 1d}
faults:
  - {at: 30s, duration: 10s, target: c, inject: {kind: crash, disk: empty}}
  - {at: 135s, target: b, inject: {kind: isolate}}
