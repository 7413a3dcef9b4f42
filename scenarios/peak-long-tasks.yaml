# For 32 cores: tasks last 21 minutes on average, so 2.5 million are live at the peak's call rate.
# Another 10 million sleep for days. The payloads are small, to fit a disk of 80 GiB.
# First run: benchmarks/datapath/run generate /var/tmp/baton-long 24 0 0 10000000
extends: peak-small-payloads.yaml
duration: 45s
cluster: {initial_data_directory: /var/tmp/baton-long}
workload:
  task_duration: {min: 15m, mean: 21m, max: 40m}
  preloaded_task_count: 2520000
  preload_duration: 300s
faults:
  - {at: 25s, target: a, inject: {kind: crash}}
