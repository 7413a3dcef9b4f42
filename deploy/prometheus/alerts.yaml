# Alert rules for one Baton cluster, scraped as job "baton". See docs/monitoring.md.
groups:
  - name: baton
    rules:
      - alert: BatonServerDown
        expr: up{job="baton"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped. Its shards tolerate no further failure."
      - alert: BatonShardWithoutLeader
        expr: min(baton_leaderless_shards) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Every server lacks a leader for at least {{ $value }} shards."
      - alert: BatonDisksUnconfirmed
        expr: sum(baton_unconfirmed_shards) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards hold calls, because their disks may be restored copies."
      - alert: BatonNoWorkers
        expr: max(baton_workers) == 0 and sum(baton_live_tasks) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The cluster has live tasks and no worker."
      - alert: BatonTasksWithoutWorker
        expr: sum(baton_tasks_without_worker) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} tasks cannot run or time out, because no worker offers their type and version."
      - alert: BatonServerNotReady
        expr: baton_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz gives the reason."
      - alert: BatonPeerUnreachable
        expr: count by (peer, peer_region) (baton_peer_reachable == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers cannot reach {{ $labels.peer }} in region {{ $labels.peer_region }}."
      - alert: BatonUnresolvedEffects
        expr: sum by (provider) (baton_unresolved_effects) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} effects at {{ $labels.provider }} are unresolved."
      - alert: BatonConflictedEffects
        expr: sum by (provider) (baton_conflicted_effects) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.provider }} contradicts the saved outcome of {{ $value }} effects."
      - alert: BatonHeldTasks
        expr: sum(baton_held_tasks) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} tasks have survived a data loss, and send nothing until an operator releases them."
      - alert: BatonCompensationFailed
        expr: sum(baton_compensation_failed_tasks) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} tasks could not reverse their effects."
      - alert: BatonSuspendedTasks
        expr: sum(baton_suspended_tasks) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} tasks are suspended until their code is replaced or an operator acts."
      - alert: BatonManyTasksSuspended
        expr: sum by (type) (increase(baton_task_outcomes_total{state="suspended"}[10m])) >= 100 and on () sum(baton_suspended_tasks) >= 100
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} tasks of type {{ $labels.type }} were suspended in 10 minutes. Check the latest deployment."
      - alert: BatonCertificateExpiring
        expr: baton_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: BatonProviderUnreachable
        expr: baton_provider_reachable == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot connect to {{ $labels.provider }}."
      - alert: BatonOverloaded
        expr: avg_over_time(baton_overloaded[2m]) > 0.5 or ignoring (code) rate(baton_http_errors_total{code="OVERLOADED"}[2m]) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests. The 429 reply names the resource."
      - alert: BatonTwoRegionCapacityLow
        expr: max by (job) (avg_over_time(baton_two_region_utilization[10m])) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The load needs {{ $value | humanizePercentage }} of two regions' CPU, so the loss of a region would limit new tasks."
      - alert: BatonServerSlow
        expr: avg_over_time(baton_slow[10m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} leads fewer shards than its share. baton cluster status names the cause."
      - alert: BatonCallDelayHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(baton_call_delay_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 call delay is {{ $value | humanizeDuration }}."
      - alert: BatonDiskNearlyFull
        expr: disk_free_bytes{job="baton"} / disk_total_bytes{job="baton"} < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
