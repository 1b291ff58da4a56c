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
      - { series: 'mtca_node_leader{group="sequencer",node="sequencer-1"}', values: 1x180 }
      - { series: 'mtca_node_leader{group="sequencer",node="sequencer-2"}', values: 0x180 }
      - { series: 'mtca_node_leader{node="reader-1"}', values: 0x180 }
      - { series: mtca_node_tls_expiry_timestamp_seconds, values: 9000000x180 }
      - { series: mtca_sequencer_halted, values: 0x180 }
      - { series: 'mtca_sequencer_mirror_excluded{mirror="a"}', values: 0x180 }
      - { series: 'mtca_sequencer_mirror_failing{mirror="a"}', values: 0x170 1x5 0x5 }
      - { series: mtca_sequencer_certified_size, values: 0+100x180 }
      - { series: mtca_reader_landmark_size, values: 0x59 6000x59 12000x59 18000 }
      - { series: mtca_reader_following, values: 1x180 }
      - { series: mtca_shard_backlog_entries, values: 5x180 }
      - { series: mtca_shard_rejected_entries_total, values: 3x180 }
      - { series: mtca_raft_halts_total, values: 1x180 }
      - { series: mtca_storage_corrupt_segments, values: 0x180 }
      - { series: 'mtca_frontend_issuance_duration_seconds_bucket{le="10"}', values: 0+995x180 }
      - { series: mtca_frontend_issuance_duration_seconds_count, values: 0+1000x180 }
      - { series: 'mtca_frontend_requests_total{status="200"}', values: 0+1000x180 }
      - { series: 'mtca_frontend_requests_total{status="503"}', values: 0+5x180 }
    promql_expr_test:
      - { expr: 'max_over_time(ALERTS{alertstate="firing"}[3h])', eval_time: 3h, exp_samples: [] }

  - name: a broken cluster raises every alert
    interval: 1m
    input_series:
      - { series: 'up{job="mtca"}', values: 0x180 }
      - { series: 'mtca_node_leader{group="sequencer"}', values: 0x180 }
      - { series: mtca_node_clock_offset_seconds, values: -5400x180 }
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
      - { series: 'mtca_frontend_issuance_duration_seconds_bucket{le="10.0"}', values: 0+980x180 }
      - { series: mtca_frontend_issuance_duration_seconds_count, values: 0+1000x180 }
      - { series: 'mtca_frontend_requests_total{status="200"}', values: 0+1000x180 }
      - { series: 'mtca_frontend_requests_total{status="503"}', values: 0+50x180 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 3h
        exp_samples: [{ labels: "{}", value: 16 }]
