# The random mix with a new seed and half the gap between faults.
extends: ../random-faults.yaml
duration: 100s
workload: {seed: 9206}
random_faults: {mean_gap: 10s}
expect: {max_takeover: 2m, max_heal_takeover: 2m}
