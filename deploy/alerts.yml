# Prometheus alerting rules for a scrape job named "vidalia". See docs/installation.md.
groups:
  - name: vidalia
    rules:
      - alert: VidaliaNotSigning
        expr: up{job="vidalia"} == 0 or vidalia_signing == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is down or does not sign; run vidalia status"}
      - alert: VidaliaCheckpointLate
        # A period is due 3 s after its end, when the previous one ended 5 s ago.
        expr: timestamp(vidalia_checkpoint_timestamp_seconds) - vidalia_checkpoint_timestamp_seconds > 5
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The latest checkpoint of {{ $labels.instance }} is {{ $value }} s old"}
      - alert: VidaliaClockStepped
        expr: vidalia_clock_stepped == 1
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "The clock of {{ $labels.instance }} has stepped; do not restart it, and run vidalia status"}
      - alert: VidaliaQuorumAtRisk
        # The registry stops at a third.
        expr: avg without (operator) (vidalia_peer_connected) < 0.8
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} reaches only {{ $value | humanizePercentage }} of its peers"}
      - alert: VidaliaStateRebuilt
        expr: increase(vidalia_rebuilds_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "The state of {{ $labels.instance }} was diverged, corrupt or too old; read its log"}
      - alert: VidaliaInvalidShares
        expr: vidalia_invalid_shares_total > 0 unless vidalia_invalid_shares_total == vidalia_invalid_shares_total offset 10m
        labels: {severity: warning}
        annotations: {summary: "Operator {{ $labels.operator }} sends invalid shares"}
      - alert: VidaliaMissingShares
        # There are 0.5 periods per second.
        expr: rate(vidalia_missing_shares_total[10m]) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Operator {{ $labels.operator }} misses most periods"}
      - alert: VidaliaLeaderChanges
        expr: changes(vidalia_view[10m]) > 10
        labels: {severity: warning}
        annotations: {summary: "The leader changes repeatedly; check clocks, disks and the network"}
      - alert: VidaliaCeremonyStalled
        expr: vidalia_ceremony_running == 1
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "A key ceremony does not finish; vidalia status names the missing operators"}
      - alert: VidaliaSecretsUnwritable
        expr: vidalia_secrets_unwritable == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot repair its secrets; keep it running and run vidalia status"}
      - alert: VidaliaEscrowFailing
        expr: vidalia_escrow_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot escrow its secrets; check escrow_directory"}
      - alert: VidaliaSecretsRepaired
        expr: delta(vidalia_secret_copies_repaired[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found a damaged copy of its secrets; check the disk"}
      - alert: VidaliaCoreSaturated
        expr: rate(vidalia_turn_duration_seconds_sum[5m]) > 0.6
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The core thread of {{ $labels.instance }} is busy {{ $value | humanizePercentage }} of the time"}
      - alert: VidaliaLimitNear
        expr: vidalia_resource_used_percent >= 80
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has used {{ $value }}% of {{ $labels.resource }}; vidalia status has the details"}
      - alert: VidaliaDiskFilling
        expr: vidalia_disk_full_days < 30
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.directory }} disk of {{ $labels.instance }} is full in {{ $value }} days; add space, or set archive_url"}
      - alert: VidaliaDiskAlmostFull
        # One hour of history at 30,000 transfers a second.
        expr: vidalia_disk_free_bytes < 16e9
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The {{ $labels.directory }} disk of {{ $labels.instance }} has {{ $value | humanize }}B left"}
      - alert: VidaliaArchiveFailing
        expr: vidalia_archive_failing == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot use its archive; run vidalia doctor"}
