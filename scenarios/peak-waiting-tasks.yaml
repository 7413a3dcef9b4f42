# For 32 cores: with 2.5 million live tasks, most of them waiting, the takeover must be no longer.
extends: peak-takeover.yaml
workload: {waiting_task_count: 2100000, preload_duration: 6m}
expect: {max_takeover: 3s}
