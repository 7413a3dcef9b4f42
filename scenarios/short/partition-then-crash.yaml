# A region is isolated and must refuse all work. After it has returned, another region crashes.
extends: ../base/light.yaml
duration: 40s
# Slower providers keep enough calls open at the isolation, whose successors the region must withhold.
# The tasks are longer by that latency, so that their sleeps and signal waits stay as long as in the base.
workload: {task_duration: {mean: 16s, max: 26s}}
providers:
  - {name: airline, call_share: 0.50, mean_latency: 1s, max_latency: 3s, status_queries_per_second: 10}
  - {name: hotel, call_share: 0.25, mean_latency: 1s, max_latency: 3s, status_queries_per_second: 0}
  - {name: card, call_share: 0.15, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 10, deduplicates: false}
  - {name: email, call_share: 0.10, mean_latency: 300ms, max_latency: 3s, status_queries_per_second: 0, deduplicates: false}
faults:
  - {at: 2s, duration: 12s, target: a, inject: {kind: isolate}}
  - {at: 28s, target: b, inject: {kind: crash}}
expect: {stale_work_refused: true}
