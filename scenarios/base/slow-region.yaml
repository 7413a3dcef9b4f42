# For a region that is slow for 30 s, at a load that two cores can carry.
extends: light.yaml
duration: 57s
cluster: {typed_tasks: true, derived_requests: true}
expect: {max_takeover: 5s, max_heal_takeover: 0s, max_stalls: 1}
