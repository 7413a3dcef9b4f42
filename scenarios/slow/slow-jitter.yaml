# With 20 ms of jitter and 1% packet loss, no region may count as slow.
extends: ../base/slow-region.yaml
network: {jitter: 20ms, loss_percent: 1}
expect: {owners_unchanged: true, max_stalls: 0}
