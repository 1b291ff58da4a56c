# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - { series: 'up{job="mtca"}', values: 1x180 }
      - { series: mtca_node_clock_offset_seconds, values: -0.5x180 }
      - { series: mtca_node_ready, values: 1x180 }
      - { series: mtca_node_reload_failed, values: 0x180 }
      - { series: 'mtca_cluster_can_issue{instance="a"}', values: 1x180 }
      - { series: 'mtca_cluster_can_issue{instance="partitioned"}', values: 0x180 }
      - { series: mtca_cluster_healthy, values: 1x170 0x5 1x5 }
      - { series: mtca_cluster_configuration_mismatch, values: 0x170 1x5 0x5 }
      - { series: mtca_sequencer_log_number, values: 1x180 }
      - { series: mtca_shard_certified_entries_total, values: 0+100x180 }
      - { series: 'mtca_node_leader{group="sequencer",node="sequencer-1"}', values: 1x180 }
      - { series: 'mtca_node_leader{group="sequencer",node="sequencer-2"}', values: 0x180 }
      - { series: 'mtca_node_leader{node="reader-1"}', values: 0x180 }
      - { series: mtca_node_tls_expiry_timestamp_seconds, values: 9000000x180 }
      - { series: mtca_sequencer_halted, values: 0x180 }
      - { series: 'mtca_sequencer_mirror_excluded{mirror="a"}', values: 0x170 1 0x9 }
      - { series: 'mtca_sequencer_mirror_failing{mirror="a"}', values: 0x170 1x5 0x5 }
      - { series: mtca_sequencer_certified_size, values: 0+100x180 }
      - { series: mtca_reader_landmark_size, values: 0x59 6000x59 12000x59 18000 }
      - { series: mtca_reader_following, values: 1x180 }
      - { series: mtca_shard_backlog_entries, values: 5x180 }
      - { series: mtca_shard_rejected_entries_total, values: 3x180 }
      - { series: mtca_raft_halts_total, values: 1x180 }
      - { series: 'mtca_node_wal_archive_incomplete{group="sequencer"}', values: 0x170 1x2 0x7 }
      - { series: mtca_wal_archive_available_bytes, values: 1000000-100x180 }
      - { series: mtca_storage_corrupt_segments, values: 0x180 }
      - { series: mtca_storage_maintenance_failures_total, values: 0x100 0+12x5 60x73 }
      - { series: 'mtca_frontend_issuance_duration_seconds_bucket{le="10"}', values: 0+995x180 }
      - { series: mtca_frontend_issuance_duration_seconds_count, values: 0+1000x180 }
      - { series: 'mtca_frontend_requests_total{status="200"}', values: 0+1000x180 }
      - { series: 'mtca_frontend_requests_total{status="503"}', values: 0+5x180 }
    promql_expr_test:
      - { expr: 'max_over_time(ALERTS{alertstate="firing"}[3h])', eval_time: 3h, exp_samples: [] }

  - name: refusals and one stalled shard raise alerts, and a move to the next log does not
    interval: 1m
    input_series:
      - { series: mtca_cluster_can_issue, values: 1x180 }
      - { series: mtca_cluster_healthy, values: 0x180 }
      - { series: 'mtca_frontend_issuance_duration_seconds_bucket{le="10"}', values: 0+1000x180 }
      - { series: mtca_frontend_issuance_duration_seconds_count, values: 0+1000x180 }
      - { series: 'mtca_frontend_requests_total{endpoint="order",status="200"}', values: 0+8000x180 }
      - { series: 'mtca_frontend_requests_total{endpoint="new-order",status="503"}', values: 0+50x180 }
      - { series: 'mtca_shard_backlog_entries{instance="a"}', values: 5x180 }
      - { series: 'mtca_shard_certified_entries_total{instance="a"}', values: 100x180 }
      - { series: 'mtca_shard_certified_entries_total{instance="b"}', values: 0+100x180 }
      - { series: mtca_sequencer_log_number, values: 1x119 2x60 }
      - { series: mtca_sequencer_certified_size, values: 9000+100x119 0+100x60 }
      - { series: mtca_reader_landmark_size, values: 9000+100x119 0x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - { labels: '{alertname="Degraded"}', value: 1 }
          - { labels: '{alertname="IssuanceSlow"}', value: 1 }
          - { labels: '{alertname="IssuanceStalled"}', value: 1 }

  - name: the landmarks of one CA do not hide those that another lacks
    interval: 1m
    input_series:
      - { series: mtca_sequencer_log_number, values: 1x180 }
      - { series: mtca_sequencer_certified_size, values: 9000x180 }
      - { series: mtca_reader_landmark_size, values: 9000x180 }
      - { series: 'mtca_sequencer_log_number{ca="32473.3"}', values: 1x180 }
      - { series: 'mtca_sequencer_certified_size{ca="32473.3"}', values: 100x180 }
      - { series: 'mtca_reader_landmark_size{ca="32473.3"}', values: 50x180 }
    promql_expr_test:
      - expr: count by (ca) (ALERTS{alertname="LandmarkOverdue", alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - { labels: '{ca="32473.3"}', value: 1 }

  - name: one wrong result of the optimized signature code raises an alert
    interval: 1m
    input_series:
      - { series: 'mtca_frontend_signature_mismatches_total{instance="a"}', values: 0x10 }
      - { series: 'mtca_frontend_signature_mismatches_total{instance="b"}', values: 0x5 1x4 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="SignatureMismatch"})
        eval_time: 10m
        exp_samples: [{ labels: '{instance="b"}', value: 1 }]

  - name: a group whose replicas are all down has no leader
    interval: 1m
    input_series:
      - { series: 'mtca_node_leader{group="sequencer"}', values: 1x10 stale }
      - { series: 'mtca_node_leader{group="shard-1"}', values: 1x180 }
      - { series: mtca_cluster_can_issue, values: 1x10 stale }
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - { labels: '{alertname="GroupWithoutLeader",group="sequencer"}', value: 1 }
          - { labels: '{alertname="NotIssuing"}', value: 1 }

  - name: the sequencer of a retired CA needs no leader
    interval: 1m
    input_series:
      - { series: 'mtca_node_leader{group="sequencer"}', values: 1x10 stale }
      - { series: 'mtca_node_leader{group="ca-2-sequencer"}', values: 1x60 stale }
      - { series: 'mtca_cluster_retired_group{group="sequencer"}', values: 0x8 1x50 stale }
      - { series: 'mtca_cluster_retired_group{group="ca-2-sequencer"}', values: 0x60 stale }
    promql_expr_test:
      - expr: count by (group) (ALERTS{alertname="GroupWithoutLeader", alertstate="firing"})
        eval_time: 3h
        exp_samples: [{ labels: '{group="ca-2-sequencer"}', value: 1 }]

  - name: a broken cluster raises every alert but Degraded
    interval: 1m
    input_series:
      - { series: 'up{job="mtca"}', values: 0x180 }
      - { series: 'mtca_node_leader{group="sequencer"}', values: 0x180 }
      - { series: mtca_node_clock_offset_seconds, values: -5400x180 }
      - { series: mtca_node_token_failing, values: 1x180 }
      - { series: mtca_node_reload_failed, values: 1x180 }
      - { series: mtca_cluster_can_issue, values: 0x180 }
      - { series: mtca_cluster_configuration_mismatch, values: 1x180 }
      - { series: mtca_sequencer_log_number, values: 1x180 }
      - { series: mtca_shard_certified_entries_total, values: 100x180 }
      - { series: mtca_node_tls_expiry_timestamp_seconds, values: 90000x180 }
      - { series: mtca_sequencer_halted, values: 1x180 }
      - { series: 'mtca_sequencer_mirror_excluded{mirror="a"}', values: 1x180 }
      - { series: 'mtca_sequencer_mirror_failing{mirror="a"}', values: 1x180 }
      - { series: 'mtca_sequencer_mirror_failing{mirror="b"}', values: 1x180 }
      - { series: mtca_sequencer_certified_size, values: 100x180 }
      - { series: mtca_reader_landmark_size, values: 50x180 }
      - { series: mtca_reader_following, values: 0x180 }
      - { series: mtca_shard_backlog_entries, values: 5x180 }
      - { series: mtca_shard_rejected_entries_total, values: 0+1x180 }
      - { series: mtca_raft_halts_total, values: 0+1x180 }
      - { series: mtca_storage_corrupt_segments, values: 1x180 }
      - { series: mtca_storage_maintenance_failures_total, values: 0+1x180 }
      - { series: 'mtca_frontend_issuance_duration_seconds_bucket{le="10.0"}', values: 0+980x180 }
      - { series: mtca_frontend_issuance_duration_seconds_count, values: 0+1000x180 }
      - { series: 'mtca_frontend_requests_total{status="200"}', values: 0+1000x180 }
      - { series: 'mtca_frontend_requests_total{status="503"}', values: 0+50x180 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 3h
        exp_samples: [{ labels: "{}", value: 21 }]

  - name: a suspended WAL archive and its filling disk raise alerts
    interval: 1m
    input_series:
      - { series: 'mtca_node_wal_archive_incomplete{group="shard-1",node="shard-1-1"}', values: 1x3 0x177 }
      - { series: 'mtca_node_wal_archive_incomplete{group="shard-1",node="shard-1-2"}', values: 0x3 1x177 }
      - { series: 'mtca_wal_archive_available_bytes{instance="archive"}', values: 1000000-1000x180 }
    alert_rule_test:
      - alertname: WALArchiveIncomplete
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: page, group: shard-1 }
            exp_annotations: { summary: "The Raft group shard-1 runs without its WAL archive. mtca status names the cause." }
      - alertname: WALArchiveDiskFilling
        eval_time: 2h
        exp_alerts:
          - exp_labels: { severity: ticket, instance: archive }
            exp_annotations: { summary: "The disk of the WAL archive archive will be full within a day." }
