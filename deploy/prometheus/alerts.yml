# Alert rules for one CA, whose nodes Prometheus scrapes as the job "mtca". docs/operation/runbook.md says what to do about each.
groups:
  # No two signed checkpoints conflict. The CA halts rather than fork; `mtca monitor` is the independent check.
  - name: mtca-consistency
    rules:
      - alert: SequencerHalted
        expr: max(mtca_sequencer_halted) == 1
        labels: { severity: page }
        annotations: { summary: "The sequencer found proof that it lost state, and signs nothing." }
      - alert: MirrorAheadOfLog
        expr: max by (mirror) (mtca_sequencer_mirror_excluded) == 1
        for: 2m # A deposed leader excludes every mirror until it steps down.
        labels: { severity: page }
        annotations: { summary: "Mirror {{ $labels.mirror }} claims a checkpoint beyond the log." }
      - alert: ReplicaHalted
        expr: increase(mtca_raft_halts_total[10m]) > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} stopped after a disk error or a disagreement with its peers." }

  # Every received certificate is logged, and stored and cosigned by a quorum of mirrors.
  - name: mtca-logging
    rules:
      - alert: MirrorBehind
        expr: max by (mirror) (mtca_sequencer_mirror_failing) == 1 or max by (mirror) (mtca_sequencer_mirror_lag_entries) > 1e6
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Mirror {{ $labels.mirror }} fails or lags." }
      - alert: MirrorQuorumAtRisk
        expr: count(max by (mirror) (mtca_sequencer_mirror_failing) == 1) >= 2
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Two or more mirrors fail. With 3 of 5, a third failure stops issuance." }
      - alert: WALArchiveIncomplete
        expr: max by (group) (mtca_node_wal_archive_incomplete) == 1
        for: 5m
        labels: { severity: page }
        annotations: { summary: "The Raft group {{ $labels.group }} runs without its WAL archive. mtca status names the cause." }
      - alert: WALArchiveDiskFilling
        expr: predict_linear(mtca_wal_archive_available_bytes[6h], 86400) < 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "The disk of the WAL archive {{ $labels.instance }} will be full within a day." }
      - alert: LogDamaged
        expr: mtca_storage_corrupt_segments > 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot repair a segment of its copy of the log." }
      - alert: StorageMaintenanceFailing
        expr: increase(mtca_storage_maintenance_failures_total[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot archive, prune or repair its copy of the log." }
      - alert: EntriesRejected
        expr: increase(mtca_shard_rejected_entries_total[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "Finalized orders of {{ $labels.instance }} failed because the log holds other entries." }

  # Without a quorum, issuance waits.
  - name: mtca-availability
    rules:
      # The metric comes from the sequencer's replicas, so its absence is an outage too.
      - alert: NotIssuing
        expr: max(mtca_cluster_can_issue) == 0 or absent(mtca_cluster_can_issue)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The CA cannot issue. mtca status names the cause." }
      - alert: Degraded
        expr: max(mtca_cluster_healthy) == 0 and max(mtca_cluster_can_issue) == 1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The CA issues, but mtca status lists a problem." }
      - alert: IssuanceStalled
        expr: min_over_time(mtca_shard_backlog_entries[2m]) > 0 and changes(mtca_shard_certified_entries_total[2m]) == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Finalized orders of {{ $labels.instance }} wait, and none is certified." }
      - alert: GroupWithoutLeader
        # A failed scrape removes the series, so the groups are those of the last day, without those of retired CAs.
        expr: >-
          group by (group) (last_over_time(mtca_node_leader{group!=""}[1d])) unless max by (group) (mtca_node_leader) == 1
          unless on (group) last_over_time(mtca_cluster_retired_group[1d]) == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The Raft group {{ $labels.group }} has no leader." }
      - alert: NodeNotReady
        expr: up{job="mtca"} == 0 or mtca_node_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is down or not ready." }
      - alert: TokenFailing
        expr: mtca_node_token_failing == 1
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} cannot sign, because its PKCS #11 token fails." }
      - alert: AuditRecordsWaiting
        expr: mtca_audit_spooled_files > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} holds audit records that no shard has stored." }
      - alert: ClockWrong
        expr: abs(mtca_node_clock_offset_seconds) > 5
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The clock of {{ $labels.node }} differs from those of its peers by {{ $value | humanizeDuration }}." }
      - alert: SignatureMismatch
        expr: mtca_frontend_signature_mismatches_total > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} got a wrong result from its optimized signature code, and has disabled it." }
      - alert: TLSCertificateExpiring
        expr: mtca_node_tls_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations: { summary: "A TLS certificate of {{ $labels.node }} expires within 14 days." }

  # All nodes apply the operator's current configuration.
  - name: mtca-configuration
    rules:
      - alert: ReloadFailed
        expr: mtca_node_reload_failed == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} could not load its changed configuration." }
      - alert: ConfigurationDiffers
        expr: max(mtca_cluster_configuration_mismatch) == 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Nodes run different cluster files, policies or block lists." }

  # Clients with old snapshots verify every certificate. They fall back to the standalone form without landmarks.
  - name: mtca-relying-parties
    rules:
      - alert: LandmarkOverdue
        expr: >
          max by (ca) (mtca_sequencer_certified_size offset 2h) > max by (ca) (mtca_reader_landmark_size)
          and max by (ca) (mtca_sequencer_log_number offset 2h) == max by (ca) (mtca_sequencer_log_number)
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "No published landmark covers entries that are two hours old." }
      - alert: ReaderStale
        expr: mtca_reader_following == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not receive new checkpoints, landmarks or CRLs." }

  # 99% of requests are issued within 10 seconds. An order that the CA refuses with a server error is a miss.
  - name: mtca-latency
    rules:
      - alert: IssuanceSlow
        expr: >
          sum(rate(mtca_frontend_issuance_duration_seconds_bucket{le=~"10(.0)?"}[10m]))
          / (
            sum(rate(mtca_frontend_issuance_duration_seconds_count[10m]))
            + (sum(rate(mtca_frontend_requests_total{endpoint=~"new-order|challenge|finalize",status=~"5.."}[10m])) or vector(0))
          ) < 0.99
        for: 10m
        labels: { severity: page }
        annotations: { summary: "More than 1% of orders are refused or take longer than 10 s." }
      - alert: RequestsRefused
        expr: sum(rate(mtca_frontend_requests_total{status=~"5.."}[5m])) / sum(rate(mtca_frontend_requests_total[5m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations: { summary: "More than 1% of ACME requests get a server error." }
