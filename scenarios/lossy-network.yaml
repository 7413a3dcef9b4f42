# With 20 ms of jitter and 1% packet loss between the regions, no task may change its owner.
extends: base/small.yaml
duration: 2m
network: {jitter: 20ms, loss_percent: 1}
expect: {owners_unchanged: true}
