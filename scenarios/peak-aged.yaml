# For 32 cores: the main job on stores that remember two days' IDs and retain two hours' tasks. A region
# returns with an empty disk, and another fails while the first still copies the archive.
# It retains every task that it starts, and needs about 120 GiB of disk.
# First run: benchmarks/datapath/run generate /var/tmp/baton-aged 24 120 2880 0
extends: main-job.yaml
duration: 200s
cluster:
  initial_data_directory: /var/tmp/baton-aged
  retention: 2h
  server_config: {id_retention: 7d}
faults:
  - {at: 30s, duration: 10s, target: c, inject: {kind: crash, disk: empty}}
  - {at: 175s, target: b, inject: {kind: isolate}}
