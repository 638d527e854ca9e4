# Run with "promtool test rules". In each test, the cluster "bad" must fire and "good" must not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_failover_stall_seconds{cluster="bad",instance="bad1"}', values: 40x30}
      - {series: 'ledgerkv_failover_stall_seconds{cluster="good",instance="good1"}', values: 0.5x30}
      - {series: 'ledgerkv_failover_stall_seconds{cluster="good",instance="good2"}', values: Inf Inf Inf Inf Inf Inf Inf}
    alert_rule_test:
      - alertname: LedgerkvFailoverWouldStall
        eval_time: 5m
        exp_alerts:
          - exp_labels: {cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "If one more voter fails, commits wait over 5 s for a lagging one. Postpone maintenance, and check the links."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_rejoin_waiting{cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'ledgerkv_leader{cluster="bad",instance="bad1"}', values: 0x30}
      - {series: 'ledgerkv_rejoin_waiting{cluster="good",instance="good1"}', values: 1x30}
      - {series: 'ledgerkv_leader{cluster="good",instance="good2"}', values: 1x30}
    alert_rule_test:
      - alertname: LedgerkvRejoinNeedsOperator
        eval_time: 2m
        exp_alerts:
          - exp_labels: {cluster: bad, severity: critical}
            exp_annotations: {summary: "Rebooted nodes wait for missing peers. Start those, or run ledgerkv rejoin."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_deletion_index_alarms{cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'ledgerkv_deletion_index_alarms{cluster="good",instance="good1"}', values: 0x30}
    alert_rule_test:
      - alertname: LedgerkvDeletionIndexIncomplete
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node cannot extend or read its deletion index, so tombstones accumulate or histories fail."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_retention_lag_seconds{cluster="bad",instance="bad1"}', values: 4000x30}
      - {series: 'ledgerkv_retention_lag_seconds{cluster="good",instance="good1"}', values: 4000x30}
      - {series: 'ledgerkv_retention_lag_seconds{cluster="good",instance="good2"}', values: 0x30}
    alert_rule_test:
      - alertname: LedgerkvRetentionBehind
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, severity: warning}
            exp_annotations: {summary: "Keys under a retention policy are more than an hour overdue, so the state grows."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_retention_alarms{cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'ledgerkv_retention_alarms{cluster="good",instance="good1"}', values: 0x30}
    alert_rule_test:
      - alertname: LedgerkvRetentionAgeInDoubt
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "Keys are due by their record times but stay, because the clocks have jumped or no node was running."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_clock_offset_seconds{cluster="bad",instance="bad1"}', values: -30x30}
      - {series: 'ledgerkv_record_time_lead_seconds{cluster="bad",instance="bad2"}', values: 86400x30}
      - {series: 'ledgerkv_clock_offset_seconds{cluster="good",instance="good1"}', values: 0.1x30}
    alert_rule_test:
      - alertname: LedgerkvClockSkew
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node's clock or the newest record time differs from the clocks of the majority."}
          - exp_labels: {cluster: bad, instance: bad2, severity: warning}
            exp_annotations: {summary: "The node's clock or the newest record time differs from the clocks of the majority."}
  - interval: 1m
    input_series:
      - {series: 'up{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'up{job="ledgerkv",cluster="good",instance="good1"}', values: 1x30}
      - {series: 'ledgerkv_leader{job="ledgerkv",cluster="bad",instance="bad1"}', values: 0x30}
      - {series: 'ledgerkv_leader{job="ledgerkv",cluster="good",instance="good1"}', values: 1x30}
    alert_rule_test:
      - alertname: LedgerkvNoLeader
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, severity: critical}
            exp_annotations: {summary: "The cluster has no leader and accepts no write."}
  - interval: 1m
    input_series:
      - {series: 'up{job="ledgerkv",cluster="bad",instance="bad0"}', values: 1x30}
      - {series: 'up{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'up{job="ledgerkv",cluster="bad",instance="bad2"}', values: 1x30}
      - {series: 'up{job="ledgerkv",cluster="bad",instance="bad3"}', values: 1x30}
      - {series: 'up{job="ledgerkv",cluster="bad",instance="bad4"}', values: 1x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="bad",instance="bad0"}', values: 1x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="bad",instance="bad2"}', values: 1x30}
      - {series: 'up{job="ledgerkv",cluster="good",instance="good0"}', values: 1x30}
      - {series: 'up{job="ledgerkv",cluster="good",instance="good1"}', values: 1x30}
      - {series: 'up{job="ledgerkv",cluster="good",instance="good2"}', values: 1x30}
      - {series: 'up{job="ledgerkv",cluster="good",instance="good3"}', values: 1x30}
      - {series: 'up{job="ledgerkv",cluster="good",instance="good4"}', values: 1x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="good",instance="good0"}', values: 1x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="good",instance="good1"}', values: 1x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="good",instance="good2"}', values: 1x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="good",instance="good3"}', values: 1x30}
    alert_rule_test:
      - alertname: LedgerkvMajorityAtRisk
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, severity: critical}
            exp_annotations: {summary: "One more failed node stops the cluster."}
  - interval: 1m
    input_series:
      - {series: 'up{job="ledgerkv",cluster="bad",instance="bad1"}', values: 0x30}
      - {series: 'up{job="ledgerkv",cluster="good",instance="good1"}', values: 0 0 1x28}
    alert_rule_test:
      - alertname: LedgerkvNodeDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node does not answer scrapes."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="bad",instance="bad1"}', values: 0x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="good",instance="good1"}', values: 1x30}
    alert_rule_test:
      - alertname: LedgerkvNodeNotReady
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node cannot serve; ledgerkv status says why."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_term{job="ledgerkv",cluster="bad",instance="bad1"}', values: 0+3x30}
      - {series: 'ledgerkv_term{job="ledgerkv",cluster="good",instance="good1"}', values: 0+1x30}
    alert_rule_test:
      - alertname: LedgerkvFrequentElections
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, severity: warning}
            exp_annotations: {summary: "More than 20 elections took place in 10 minutes."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_committed_version{job="ledgerkv",cluster="bad",instance="bad1"}', values: 0+10x30}
      - {series: 'ledgerkv_committed_version{job="ledgerkv",cluster="good",instance="good1"}', values: 0+990x30}
      - {series: 'ledgerkv_committed_version{job="ledgerkv",cluster="bad",instance="bad2"}', values: 0+1000x30}
      - {series: 'ledgerkv_committed_version{job="ledgerkv",cluster="good",instance="good2"}', values: 0+1000x30}
    alert_rule_test:
      - alertname: LedgerkvNodeLagging
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node lacks versions that were committed two minutes ago."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_committed_version{job="ledgerkv",cluster="bad",instance="bad1"}', values: 0+100x30}
      - {series: 'ledgerkv_committed_version{job="ledgerkv",cluster="good",instance="good1"}', values: 0+100x30}
      - {series: 'ledgerkv_checkpoint_version{job="ledgerkv",cluster="bad",instance="bad1"}', values: 5x30}
      - {series: 'ledgerkv_checkpoint_version{job="ledgerkv",cluster="good",instance="good1"}', values: 0+100x30}
    alert_rule_test:
      - alertname: LedgerkvCheckpointsStalled
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "Transactions commit, but no checkpoint is signed."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_http_request_duration_seconds_bucket{job="ledgerkv",cluster="bad",instance="bad1",route="POST /v1/transactions",le="0.128"}', values: 0+90x30}
      - {series: 'ledgerkv_http_request_duration_seconds_bucket{job="ledgerkv",cluster="good",instance="good1",route="POST /v1/transactions",le="0.128"}', values: 0+100x30}
      - {series: 'ledgerkv_http_request_duration_seconds_bucket{job="ledgerkv",cluster="bad",instance="bad1",route="POST /v1/transactions",le="0.256"}', values: 0+100x30}
      - {series: 'ledgerkv_http_request_duration_seconds_bucket{job="ledgerkv",cluster="good",instance="good1",route="POST /v1/transactions",le="0.256"}', values: 0+100x30}
      - {series: 'ledgerkv_http_request_duration_seconds_bucket{job="ledgerkv",cluster="bad",instance="bad1",route="POST /v1/transactions",le="+Inf"}', values: 0+100x30}
      - {series: 'ledgerkv_http_request_duration_seconds_bucket{job="ledgerkv",cluster="good",instance="good1",route="POST /v1/transactions",le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - alertname: LedgerkvSlowWrites
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, severity: warning}
            exp_annotations: {summary: "The p99 write wait exceeds 128 ms."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_http_requests_total{job="ledgerkv",cluster="bad",instance="bad1",route="POST /v1/transactions",code="200"}', values: 0+1000x30}
      - {series: 'ledgerkv_http_requests_total{job="ledgerkv",cluster="good",instance="good1",route="POST /v1/transactions",code="200"}', values: 0+1000x30}
      - {series: 'ledgerkv_http_requests_total{job="ledgerkv",cluster="bad",instance="bad1",route="POST /v1/transactions",code="503"}', values: 0+50x30}
      - {series: 'ledgerkv_http_requests_total{job="ledgerkv",cluster="good",instance="good1",route="POST /v1/transactions",code="503"}', values: 0+1x30}
    alert_rule_test:
      - alertname: LedgerkvRequestErrors
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, severity: warning}
            exp_annotations: {summary: "More than 1% of the requests get status 429 or 5xx."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_disk_full{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'ledgerkv_disk_full{job="ledgerkv",cluster="good",instance="good1"}', values: 0x30}
    alert_rule_test:
      - alertname: LedgerkvDiskFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: critical}
            exp_annotations: {summary: "The node waits for disk space."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_damage_found_total{job="ledgerkv",cluster="bad",instance="bad1",kind="chunk"}', values: 0x10 1x20}
      - {series: 'ledgerkv_damage_found_total{job="ledgerkv",cluster="good",instance="good1",kind="chunk"}', values: 3x30}
    alert_rule_test:
      - alertname: LedgerkvDamageFound
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node found a damaged file; check its disk."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_diverged{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x5}
      - {series: 'ledgerkv_diverged{job="ledgerkv",cluster="good",instance="good1"}', values: 0x5}
    alert_rule_test:
      - alertname: LedgerkvNodeDiverged
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: critical}
            exp_annotations: {summary: "The node's ledger differs from the cluster's; keep its data directory as evidence."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_damaged_chunks{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'ledgerkv_damaged_chunks{job="ledgerkv",cluster="good",instance="good1"}', values: 1x3 0x27}
      - {series: 'ledgerkv_rebuild_due{job="ledgerkv",cluster="bad",instance="bad1"}', values: 0x30}
      - {series: 'ledgerkv_rebuild_due{job="ledgerkv",cluster="good",instance="good1"}', values: 0x30}
    alert_rule_test:
      - alertname: LedgerkvDamageNotRepaired
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: critical}
            exp_annotations: {summary: "The node could not repair a damaged file from a peer."}
  - interval: 1m
    input_series:
      - {series: 'process_open_fds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 900x30}
      - {series: 'process_open_fds{job="ledgerkv",cluster="good",instance="good1"}', values: 100x30}
      - {series: 'process_max_fds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1000x30}
      - {series: 'process_max_fds{job="ledgerkv",cluster="good",instance="good1"}', values: 1000x30}
    alert_rule_test:
      - alertname: LedgerkvDescriptorsLow
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node uses more than 80% of its file descriptors."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_admission_used{job="ledgerkv",cluster="bad",instance="bad1",resource="connections"}', values: 700x30}
      - {series: 'ledgerkv_admission_limit{job="ledgerkv",cluster="bad",instance="bad1",resource="connections"}', values: 1000x30}
      - {series: 'ledgerkv_admission_used{job="ledgerkv",cluster="bad",instance="bad2",resource="connections"}', values: 700x30}
      - {series: 'ledgerkv_admission_limit{job="ledgerkv",cluster="bad",instance="bad2",resource="connections"}', values: 1000x30}
      - {series: 'ledgerkv_admission_used{job="ledgerkv",cluster="bad",instance="bad3",resource="connections"}', values: 700x30}
      - {series: 'ledgerkv_admission_limit{job="ledgerkv",cluster="bad",instance="bad3",resource="connections"}', values: 1000x30}
      - {series: 'ledgerkv_admission_used{job="ledgerkv",cluster="good",instance="good1",resource="connections"}', values: 600x30}
      - {series: 'ledgerkv_admission_limit{job="ledgerkv",cluster="good",instance="good1",resource="connections"}', values: 1000x30}
      - {series: 'ledgerkv_admission_used{job="ledgerkv",cluster="good",instance="good2",resource="connections"}', values: 600x30}
      - {series: 'ledgerkv_admission_limit{job="ledgerkv",cluster="good",instance="good2",resource="connections"}', values: 1000x30}
      - {series: 'ledgerkv_admission_used{job="ledgerkv",cluster="good",instance="good3",resource="connections"}', values: 600x30}
      - {series: 'ledgerkv_admission_limit{job="ledgerkv",cluster="good",instance="good3",resource="connections"}', values: 1000x30}
      - {series: 'ledgerkv_admission_used{job="ledgerkv",cluster="single",instance="single1",resource="connections"}', values: 600x30}
      - {series: 'ledgerkv_admission_limit{job="ledgerkv",cluster="single",instance="single1",resource="connections"}', values: 1000x30}
    alert_rule_test:
      - alertname: LedgerkvNoConnectionReserve
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, severity: warning}
            exp_annotations: {summary: "If one node fails, the others cannot hold its client connections. Raise the open-file limit or memory_budget."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_archive_alarms{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'ledgerkv_archive_alarms{job="ledgerkv",cluster="good",instance="good1"}', values: 0x30}
    alert_rule_test:
      - alertname: LedgerkvArchiveAlarm
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: critical}
            exp_annotations: {summary: "An archived object differs or is missing; ledgerkv status says which."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_archive_reachable{job="ledgerkv",cluster="bad",instance="bad1"}', values: 0x30}
      - {series: 'ledgerkv_archive_reachable{job="ledgerkv",cluster="good",instance="good1"}', values: 1x30}
    alert_rule_test:
      - alertname: LedgerkvArchiveFailing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node cannot archive, so its ledger is not pruned."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_tls_certificate_expiry_timestamp_seconds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1000000x30}
      - {series: 'ledgerkv_tls_certificate_expiry_timestamp_seconds{job="ledgerkv",cluster="good",instance="good1"}', values: 2000000x30}
    alert_rule_test:
      - alertname: LedgerkvCertificateExpiring
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node's certificate expires within 14 days."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_tls_ca_expiry_timestamp_seconds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 5000000x30}
      - {series: 'ledgerkv_tls_ca_expiry_timestamp_seconds{job="ledgerkv",cluster="good",instance="good1"}', values: 6000000x30}
    alert_rule_test:
      - alertname: LedgerkvAuthorityExpiring
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "A CA certificate expires within 60 days."}
  - interval: 5m
    input_series:
      - {series: 'ledgerkv_upgrade_finalize_pending{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x150 0 1x150}
      - {series: 'ledgerkv_upgrade_finalize_pending{job="ledgerkv",cluster="good",instance="good1"}', values: 1x200 0x100}
    alert_rule_test:
      - alertname: LedgerkvUpgradeNotFinalized
        eval_time: 25h
        exp_alerts:
          - exp_labels: {cluster: bad, severity: warning}
            exp_annotations: {summary: "Every node has run a newer release for a day; run ledgerkv upgrade finalize."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_archive_lag_seconds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 11x30}
      - {series: 'ledgerkv_archive_max_lag_seconds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 10x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'ledgerkv_archive_lag_seconds{job="ledgerkv",cluster="good",instance="good1"}', values: 11x30}
      - {series: 'ledgerkv_archive_max_lag_seconds{job="ledgerkv",cluster="good",instance="good1"}', values: 60x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="good",instance="good1"}', values: 1x30}
      - {series: 'ledgerkv_archive_lag_seconds{job="ledgerkv",cluster="good",instance="good2"}', values: 90x30}
      - {series: 'ledgerkv_archive_max_lag_seconds{job="ledgerkv",cluster="good",instance="good2"}', values: 60x30}
      - {series: 'ledgerkv_ready{job="ledgerkv",cluster="good",instance="good2"}', values: 0x30}
    alert_rule_test:
      - alertname: LedgerkvArchiveBehind
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The archive lacks transactions that are older than max_lag."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_standby_lag_seconds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 3x30}
      - {series: 'ledgerkv_standby_lag_seconds{job="ledgerkv",cluster="good",instance="good1"}', values: 1x30}
      - {series: 'ledgerkv_standby_ready{job="ledgerkv",cluster="good",instance="good1"}', values: 1x30}
    alert_rule_test:
      - alertname: LedgerkvStandbyBehind
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The standby node is more than 2 s behind, or does not serve; ledgerkv standby status says why."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_standby_other_base{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'ledgerkv_standby_other_base{job="ledgerkv",cluster="good",instance="good1"}', values: 0x30}
    alert_rule_test:
      - alertname: LedgerkvStandbyOtherBase
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The standby node was rebuilt from a later snapshot; create a new standby before a majority is."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_archive_scrub_age_seconds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 2000000x30}
      - {series: 'ledgerkv_archive_scrub_age_seconds{job="ledgerkv",cluster="good",instance="good1"}', values: 2000000x30}
      - {series: 'ledgerkv_archive_scrub_age_seconds{job="ledgerkv",cluster="good",instance="good2"}', values: 1000000x30}
    alert_rule_test:
      - alertname: LedgerkvArchiveScrubOverdue
        eval_time: 25m
        exp_alerts:
          - exp_labels: {cluster: bad, severity: warning}
            exp_annotations: {summary: "No node has completed a pass over the archive for 21 days."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_scrub_age_seconds{job="ledgerkv",cluster="bad",instance="bad1",kind="chunk"}', values: 2000000x30}
      - {series: 'ledgerkv_scrub_age_seconds{job="ledgerkv",cluster="bad",instance="bad1",kind="store"}', values: 4000x30}
    alert_rule_test:
      - alertname: LedgerkvScrubOverdue
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, kind: chunk, severity: warning}
            exp_annotations: {summary: "The node has completed no pass over these files for 21 days."}
  - interval: 5m
    input_series:
      - {series: 'ledgerkv_backup_timestamp_seconds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x330}
      - {series: 'ledgerkv_backup_timestamp_seconds{job="ledgerkv",cluster="good",instance="good1"}', values: 1x330}
      - {series: 'ledgerkv_backup_timestamp_seconds{job="ledgerkv",cluster="good",instance="good2"}', values: 7200x330}
      - {series: 'ledgerkv_backup_timestamp_seconds{job="ledgerkv",cluster="new",instance="new1"}', values: 0x330}
    alert_rule_test:
      - alertname: LedgerkvBackupOld
        eval_time: 27h
        exp_alerts:
          - exp_labels: {cluster: bad, severity: warning}
            exp_annotations: {summary: "The last backup is older than 26 hours."}
  - interval: 5m
    input_series:
      - {series: 'ledgerkv_backup_timestamp_seconds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 0x330}
      - {series: 'ledgerkv_backup_timestamp_seconds{job="ledgerkv",cluster="good",instance="good1"}', values: 7200x330}
      - {series: 'ledgerkv_backup_timestamp_seconds{job="ledgerkv",cluster="archived",instance="archived1"}', values: 0x330}
      - {series: 'ledgerkv_archive_alarms{job="ledgerkv",cluster="archived",instance="archived1"}', values: 0x330}
    alert_rule_test:
      - alertname: LedgerkvNoBackup
        eval_time: 27h
        exp_alerts:
          - exp_labels: {cluster: bad, severity: warning}
            exp_annotations: {summary: "The cluster has no backup and no archive."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_tls_reload_failing{job="ledgerkv",cluster="bad",instance="bad1"}', values: 1x30}
      - {series: 'ledgerkv_tls_reload_failing{job="ledgerkv",cluster="good",instance="good1"}', values: 0x22 1x7}
    alert_rule_test:
      - alertname: LedgerkvCertificateReloadFailing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node's TLS files are invalid. It uses the previous ones, and cannot restart."}
  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="ledgerkv",cluster="bad",instance="bad1"}', values: 0+60x30}
      - {series: 'process_start_time_seconds{job="ledgerkv",cluster="good",instance="good1"}', values: 0x10 600x20}
    alert_rule_test:
      - alertname: LedgerkvNodeRestarting
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, severity: warning}
            exp_annotations: {summary: "The node has restarted three times within 30 minutes."}
  - interval: 1m
    input_series:
      - {series: 'ledgerkv_admission_refusals_total{job="ledgerkv",cluster="bad",instance="bad1",resource="connections"}', values: 0+10x30}
      - {series: 'ledgerkv_admission_refusals_total{job="ledgerkv",cluster="good",instance="good1",resource="connections"}', values: 5x30}
    alert_rule_test:
      - alertname: LedgerkvConnectionsRefused
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: ledgerkv, cluster: bad, instance: bad1, resource: connections, severity: warning}
            exp_annotations: {summary: "The node closes new client connections, because it has reached its limit."}
