# All regions are down for two minutes, so most timers and signals are overdue at the restart.
# On 8 cores the retries saturate the load generator, and the run fails on unread final statuses.
extends: ../base/overload-limits.yaml
duration: 215s
cluster: {client_failover: sdk}
# Few reads spare the load generator, which keeps every unanswered request. It still needs 16 GiB.
workload: {status_reads_per_second: 100}
faults:
  - {at: 1s, duration: 120s, target: all, inject: {kind: crash}, stops_quorum: true}
expect:
  overload_refused: false
  owners_unchanged: false
  overload: null
  # 30 s for the start of every process, 40 s for about 350,000 calls, and 10 s more.
  max_heal_takeover: 80s
