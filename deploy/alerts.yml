# Example Prometheus alert rules. They assume one scrape job, named tidewell, that covers every node's /metrics.
groups:
  - name: tidewell-durability
    rules:
      - alert: TidewellLogShortOfCopies
        expr: max(tidewell_catalog_short_databases) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Commits that are not yet uploaded have too few copies. Restart or retire the lost log node.
      - alert: TidewellLogDamaged
        expr: increase(tidewell_log_damaged_frames_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found damaged frames. Unless it has just lost power, replace its disk."
      - alert: TidewellLogDiskWentBack
        expr: tidewell_log_old_disks_total > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} started on an older state of its disk. A second such disk can stop databases."
      - alert: TidewellCommitsMayBeLost
        expr: tidewell_compute_doubtful_take_overs_total > 0 or tidewell_log_lost_histories_total > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} knows of a database whose last commits two bad disks may have lost. Its log names it."
      - alert: TidewellDatabaseStopped
        expr: tidewell_page_stopped_databases > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has a database that is stopped, since one of its commits or objects is lost. Its log names it."
      - alert: TidewellStoreLostAnObject
        expr: tidewell_page_objects_put_back_total > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has put back an object that the store lost. Run tidewell check to find any others."
      - alert: TidewellUploadsFailing
        expr: sum(rate(tidewell_page_upload_failures_total[5m])) > 0.1 or max(tidewell_page_failing_databases) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: Page servers can't write to the store, so the log nodes will fill.
      - alert: TidewellErasuresFailing
        expr: sum(rate(tidewell_page_erasure_failures_total[5m])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: An erased database's bytes are still in the store. A page server's log has the store's answer.
      - alert: TidewellLogFilling
        expr: tidewell_log_fill_permille > 500
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is over half full, and is slowing its heaviest writers."

  - name: tidewell-availability
    rules:
      - alert: TidewellNodeDown
        expr: up{job="tidewell"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} doesn't answer."
      - alert: TidewellBadLink
        expr: max by (instance, to, condition) (tidewell_bad_link) > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "The link from {{ $labels.instance }} to {{ $labels.to }} is {{ $labels.condition }}. `tidewell nodes list` says whose work has been moved."
      - alert: TidewellCatalogHasNoLeader
        expr: absent(tidewell_catalog_leader == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No database can wake or fail over. Those that are awake carry on.
      - alert: TidewellRefusingRequests
        expr: sum(rate(tidewell_gateway_failures_total{code=~"OVERLOADED|UNAVAILABLE"}[5m])) > 0.01 * sum(rate(tidewell_gateway_sql_seconds_count[5m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Over 1% of requests are refused.
      - alert: TidewellComputeOverloaded
        expr: min_over_time(tidewell_compute_demand_permille[2m]) > 1100 or avg_over_time(tidewell_compute_queue_delay_ms[2m]) > 500
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is asked for more CPU than it has, so requests wait or are refused. Add computes."
      - alert: TidewellClientsGivingUp
        expr: sum(rate(tidewell_gateway_abandoned_requests_total[5m])) > 0.01 * sum(rate(tidewell_gateway_sql_seconds_count[5m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Over 1% of requests lose their client before they are answered.
      - alert: TidewellOutcomesUnknown
        expr: sum(rate(tidewell_gateway_failures_total{code="OUTCOME_UNKNOWN"}[2m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Computes keep losing requests. One fail-over explains only a short burst.

  - name: tidewell-rebuilds
    rules:
      - alert: TidewellRebuildHolds
        expr: max(tidewell_catalog_rebuild_holds) > 0
        labels: { severity: page }
        annotations:
          summary: A rebuilt catalog suspends tokens or holds deletion. Read `tidewell rebuild show`, and accept it.
      - alert: TidewellCertificateExpiring
        expr: (tidewell_gateway_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within a week. Renew its files, which it reads again by itself."

  - name: tidewell-latency
    rules:
      - alert: TidewellWakesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidewell_gateway_wake_seconds_bucket[5m]))) > 2
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: One wake in a hundred takes over 2 s. Look at the store's latency and the page servers' load.
      - alert: TidewellWakesQueueing
        expr: min_over_time(tidewell_gateway_wakes_waiting[2m]) > 0
        labels: { severity: page }
        annotations:
          summary: "The wake queue of {{ $labels.instance }} hasn't emptied for two minutes. Add computes or page servers."
      - alert: TidewellLogSyncSlow
        expr: histogram_quantile(0.99, rate(tidewell_log_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} takes over 50 ms to sync."
