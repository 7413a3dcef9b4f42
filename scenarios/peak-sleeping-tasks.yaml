# For 32 cores: the main job beside 12.1 million tasks that sleep for days.
# First run: benchmarks/datapath/run generate /var/tmp/baton-sleeping 24 0 0 12100000
extends: main-job.yaml
cluster: {initial_data_directory: /var/tmp/baton-sleeping}
