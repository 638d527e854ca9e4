# Prometheus alert rules. They expect the job "ledgerkv", and a label "cluster" on every target.
groups:
  - name: ledgerkv
    rules:
      - alert: LedgerkvNoLeader
        expr: count by (cluster) (up{job="ledgerkv"}) unless on (cluster) (ledgerkv_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The cluster has no leader and accepts no write."}
      - alert: LedgerkvRejoinNeedsOperator
        expr: count by (cluster) (ledgerkv_rejoin_waiting == 1) unless on (cluster) (ledgerkv_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Rebooted nodes wait for missing peers. Start those, or run ledgerkv rejoin."}
      - alert: LedgerkvMajorityAtRisk
        expr: >-
          sum by (cluster) (ledgerkv_ready) < count by (cluster) (up{job="ledgerkv"})
          and sum by (cluster) (ledgerkv_ready) - 1 <= count by (cluster) (up{job="ledgerkv"}) / 2
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "One more failed node stops the cluster."}
      - alert: LedgerkvNodeDown
        expr: up{job="ledgerkv"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node does not answer scrapes."}
      - alert: LedgerkvNodeNotReady
        expr: ledgerkv_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node cannot serve; ledgerkv status says why."}
      - alert: LedgerkvFrequentElections
        expr: max by (cluster) (ledgerkv_term) - max by (cluster) (ledgerkv_term offset 10m) > 20
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "More than 20 elections took place in 10 minutes."}
      - alert: LedgerkvClockSkew
        expr: abs(ledgerkv_clock_offset_seconds) > 2 or ledgerkv_record_time_lead_seconds > 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The node's clock or the newest record time differs from the clocks of the majority."}
      - alert: LedgerkvDeletionIndexIncomplete
        expr: ledgerkv_deletion_index_alarms > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The node cannot extend or read its deletion index, so tombstones accumulate or histories fail."}
      - alert: LedgerkvRetentionBehind
        expr: min by (cluster) (ledgerkv_retention_lag_seconds) > 3600
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Keys under a retention policy are more than an hour overdue, so the state grows."}
      - alert: LedgerkvRetentionAgeInDoubt
        expr: ledgerkv_retention_alarms > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Keys are due by their record times but stay, because the clocks have jumped or no node was running."}
      - alert: LedgerkvNodeLagging
        expr: ledgerkv_committed_version < on (cluster) group_left max by (cluster) (ledgerkv_committed_version offset 2m)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node lacks versions that were committed two minutes ago."}
      - alert: LedgerkvFailoverWouldStall
        expr: ledgerkv_failover_stall_seconds > 5 < +Inf
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "If one more voter fails, commits wait over 5 s for a lagging one. Postpone maintenance, and check the links."}
      - alert: LedgerkvCheckpointsStalled
        expr: delta(ledgerkv_committed_version[5m]) > 10 and changes(ledgerkv_checkpoint_version[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Transactions commit, but no checkpoint is signed."}
      - alert: LedgerkvSlowWrites
        expr: >-
          histogram_quantile(0.99, sum by (cluster, le) (
            rate(ledgerkv_http_request_duration_seconds_bucket{route=~"POST /v1/transactions|(PUT|DELETE) /v1/kv/.*"}[5m]))) > 0.128
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 write wait exceeds 128 ms."}
      - alert: LedgerkvRequestErrors
        expr: >-
          sum by (cluster) (rate(ledgerkv_http_requests_total{code=~"429|5..",route!="GET /readyz"}[5m]))
          / sum by (cluster) (rate(ledgerkv_http_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of the requests get status 429 or 5xx."}
      - alert: LedgerkvDiskFull
        expr: ledgerkv_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node waits for disk space."}
      - alert: LedgerkvNodeDiverged
        expr: ledgerkv_diverged == 1
        labels: {severity: critical}
        annotations: {summary: "The node's ledger differs from the cluster's; keep its data directory as evidence."}
      - alert: LedgerkvDamageFound
        expr: sum without (kind) (increase(ledgerkv_damage_found_total[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "The node found a damaged file; check its disk."}
      - alert: LedgerkvDamageNotRepaired
        expr: ledgerkv_damaged_chunks + ledgerkv_rebuild_due > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "The node could not repair a damaged file from a peer."}
      - alert: LedgerkvDescriptorsLow
        expr: process_open_fds{job="ledgerkv"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node uses more than 80% of its file descriptors."}
      - alert: LedgerkvNoConnectionReserve
        expr: >-
          sum by (cluster) (ledgerkv_admission_used{resource="connections"})
          > sum by (cluster) (ledgerkv_admission_limit{resource="connections"}) - max by (cluster) (ledgerkv_admission_limit{resource="connections"})
          and count by (cluster) (ledgerkv_admission_limit{resource="connections"}) > 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "If one node fails, the others cannot hold its client connections. Raise the open-file limit or memory_budget."}
      - alert: LedgerkvArchiveAlarm
        expr: ledgerkv_archive_alarms > 0
        labels: {severity: critical}
        annotations: {summary: "An archived object differs or is missing; ledgerkv status says which."}
      - alert: LedgerkvArchiveFailing
        expr: ledgerkv_archive_reachable == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The node cannot archive, so its ledger is not pruned."}
      - alert: LedgerkvArchiveBehind
        expr: ledgerkv_archive_lag_seconds > ledgerkv_archive_max_lag_seconds and ledgerkv_ready == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The archive lacks transactions that are older than max_lag."}
      - alert: LedgerkvStandbyBehind
        expr: ledgerkv_standby_lag_seconds > 2 or ledgerkv_standby_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The standby node is more than 2 s behind, or does not serve; ledgerkv standby status says why."}
      - alert: LedgerkvStandbyOtherBase
        expr: ledgerkv_standby_other_base == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The standby node was rebuilt from a later snapshot; create a new standby before a majority is."}
      - alert: LedgerkvArchiveScrubOverdue
        expr: min by (cluster) (ledgerkv_archive_scrub_age_seconds) > 21 * 86400
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "No node has completed a pass over the archive for 21 days."}
      - alert: LedgerkvScrubOverdue
        expr: ledgerkv_scrub_age_seconds > 21 * 86400
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The node has completed no pass over these files for 21 days."}
      - alert: LedgerkvBackupOld
        expr: time() - (max by (cluster) (ledgerkv_backup_timestamp_seconds) > 0) > 26 * 3600
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The last backup is older than 26 hours."}
      - alert: LedgerkvNoBackup
        expr: max by (cluster) (ledgerkv_backup_timestamp_seconds) == 0 unless on (cluster) ledgerkv_archive_alarms
        for: 26h
        labels: {severity: warning}
        annotations: {summary: "The cluster has no backup and no archive."}
      - alert: LedgerkvCertificateExpiring
        expr: ledgerkv_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The node's certificate expires within 14 days."}
      - alert: LedgerkvAuthorityExpiring
        expr: ledgerkv_tls_ca_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations: {summary: "A CA certificate expires within 60 days."}
      - alert: LedgerkvCertificateReloadFailing
        expr: ledgerkv_tls_reload_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node's TLS files are invalid. It uses the previous ones, and cannot restart."}
      - alert: LedgerkvNodeRestarting
        expr: changes(process_start_time_seconds{job="ledgerkv"}[30m]) >= 3
        labels: {severity: warning}
        annotations: {summary: "The node has restarted three times within 30 minutes."}
      - alert: LedgerkvConnectionsRefused
        expr: rate(ledgerkv_admission_refusals_total{resource="connections"}[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node closes new client connections, because it has reached its limit."}
      - alert: LedgerkvUpgradeNotFinalized
        expr: max by (cluster) (max_over_time(ledgerkv_upgrade_finalize_pending[1h])) == 1
        for: 24h
        labels: {severity: warning}
        annotations: {summary: "Every node has run a newer release for a day; run ledgerkv upgrade finalize."}
