# Example Prometheus rules for one cluster, scraped as job "rowshard".
# docs/operations/runbooks.md has a section for each alert, under its name.
groups:
  - name: rowshard
    rules:
      - alert: RowshardNodeDown
        expr: up{job="rowshard"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: RowshardNodeNotReady
        expr: rowshard_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but has not joined the cluster"

      - alert: RowshardNoActiveCoordinator
        expr: absent(rowshard_coordinator_active == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No coordinator is active, so failover and log truncation have stopped

      - alert: RowshardRangesUnavailable
        expr: rowshard_coordinator_ranges_unavailable > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} ranges are unavailable"

      - alert: RowshardRecoveryBlocked
        expr: rowshard_coordinator_recoveries_blocked > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} logs cannot be recovered; 'rowshard status' names the missing replicas"

      - alert: RowshardFilesUnreadable
        expr: rowshard_coordinator_files_unreadable > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} log segments or runs have no intact replica"

      - alert: RowshardFilesMisplaced
        expr: rowshard_coordinator_files_misplaced > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} log segments or runs are on fewer racks or machines than are available"

      - alert: RowshardReplicasMissing
        expr: rowshard_coordinator_replicas_missing + rowshard_coordinator_replicas_corrupt > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas are missing or corrupt; take no machine away"

      - alert: RowshardReplicasUnverified
        expr: rowshard_coordinator_replicas_unverified > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas are not confirmed by their servers; take no machine away"

      - alert: RowshardScrubLate
        expr: rowshard_segment_scrub_pass_age_seconds > 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The scrub pass of {{ $labels.instance }} has taken over 14 days"

      - alert: RowshardSlowServers
        expr: rowshard_coordinator_servers_slow > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers are far slower than their peers"

      - alert: RowshardClockSkew
        expr: rowshard_coordinator_clocks_skewed > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The wall clocks of {{ $value }} nodes differ from the cluster time by more than 2 s"

      - alert: RowshardNoClockMajority
        expr: rowshard_coordinator_clocks_majority_missing > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No majority of the machines agrees on the time

      - alert: RowshardClockSetback
        expr: rowshard_coordinator_clocks_setback_seconds > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Most clocks have stepped back, so ranges can refuse writes for {{ $value | humanizeDuration }}"

      - alert: RowshardTimeUnconfirmed
        expr: rowshard_coordinator_clocks_unconfirmed_seconds > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The clocks are {{ $value | humanizeDuration }} past the confirmed time; correct them, or run rowshard confirm-time"

      - alert: RowshardFrequentEvictions
        expr: sum(increase(rowshard_coordinator_evictions_total[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: Servers repeatedly lose their ranges

      - alert: RowshardWriteLatencyHigh
        expr: >-
          histogram_quantile(0.99,
            sum by (instance, le) (rate(rowshard_server_write_latency_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of write latency on {{ $labels.instance }} is above 100 ms"

      - alert: RowshardWritesRefused
        expr: >-
          rate(rowshard_server_write_refusals_total[5m]) > 0.01 *
            (rate(rowshard_server_write_refusals_total[5m]) + rate(rowshard_server_write_rows_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses more than 1% of the rows that it receives"

      - alert: RowshardDiskSpaceLow
        expr: rowshard_disk_free_bytes / rowshard_disk_total_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk free"

      - alert: RowshardDiskFull
        expr: rowshard_segment_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} accepts no new runs"

      - alert: RowshardCorruptReplicas
        expr: increase(rowshard_segment_corrupt_replicas_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found replicas with a wrong checksum"

      - alert: RowshardDescriptorsLow
        expr: process_open_fds{job="rowshard"} / process_max_fds > 0.65
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than 65% of its file descriptors"

      - alert: RowshardStandbyBehind
        expr: rowshard_coordinator_replication_lag_seconds > 60 or rowshard_coordinator_replication_problems > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A standby table does not keep up with its primary"

      - alert: RowshardAuthorityExpiring
        expr: min by (job) (rowshard_authority_expiry_seconds) - time() < 90 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certificate authority expires within 90 days"
      - alert: RowshardCertificateExpiring
        expr: rowshard_certificate_expiry_seconds - time() < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
