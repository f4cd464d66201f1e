# Usage: promtool test rules deploy/alerts.test.yml
# Each alert must fire for the instance "bad", and not for "good".
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'vidalia_signing{instance="bad"}', values: "0x2"}
      - {series: 'vidalia_signing{instance="good"}', values: "1 0 0"}
    alert_rule_test:
      - alertname: VidaliaNotSigning
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "bad is down or does not sign; run vidalia status"}
  - interval: 1m
    input_series:
      - {series: 'up{instance="bad", job="vidalia"}', values: "0x2"}
      - {series: 'up{instance="good", job="vidalia"}', values: "1 0 0"}
    alert_rule_test:
      - alertname: VidaliaNotSigning
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical, job: vidalia}
            exp_annotations: {summary: "bad is down or does not sign; run vidalia status"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_checkpoint_timestamp_seconds{instance="bad"}', values: "0 54 114"}
      - {series: 'vidalia_checkpoint_timestamp_seconds{instance="good"}', values: "0 55 115"}
    alert_rule_test:
      - alertname: VidaliaCheckpointLate
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "The latest checkpoint of bad is 6 s old"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_clock_stepped{instance="bad"}', values: "1 1"}
      - {series: 'vidalia_clock_stepped{instance="good"}', values: "0 1"}
    alert_rule_test:
      - alertname: VidaliaClockStepped
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "The clock of bad has stepped; do not restart it, and run vidalia status"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_peer_connected{instance="bad", operator="0"}', values: "0x2"}
      - {series: 'vidalia_peer_connected{instance="good", operator="0"}', values: "0x2"}
      - {series: 'vidalia_peer_connected{instance="bad", operator="1"}', values: "0x2"}
      - {series: 'vidalia_peer_connected{instance="good", operator="1"}', values: "1x2"}
      - {series: 'vidalia_peer_connected{instance="bad", operator="2"}', values: "1x2"}
      - {series: 'vidalia_peer_connected{instance="good", operator="2"}', values: "1x2"}
      - {series: 'vidalia_peer_connected{instance="bad", operator="3"}', values: "1x2"}
      - {series: 'vidalia_peer_connected{instance="good", operator="3"}', values: "1x2"}
      - {series: 'vidalia_peer_connected{instance="bad", operator="4"}', values: "1x2"}
      - {series: 'vidalia_peer_connected{instance="good", operator="4"}', values: "1x2"}
    alert_rule_test:
      - alertname: VidaliaQuorumAtRisk
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "bad reaches only 60% of its peers"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_rebuilds_total{instance="bad"}', values: "0 0 1"}
      - {series: 'vidalia_rebuilds_total{instance="good"}', values: "1x2"}
    alert_rule_test:
      - alertname: VidaliaStateRebuilt
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "The state of bad was diverged, corrupt or too old; read its log"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_invalid_shares_total{instance="bad", operator="7"}', values: "_x10 1 1 1"}
      - {series: 'vidalia_invalid_shares_total{instance="good", operator="7"}', values: "1x12"}
    alert_rule_test:
      - alertname: VidaliaInvalidShares
        eval_time: 12m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, operator: "7"}
            exp_annotations: {summary: "Operator 7 sends invalid shares"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_missing_shares_total{instance="bad", operator="7"}', values: "0+16x20"}
      - {series: 'vidalia_missing_shares_total{instance="good", operator="7"}', values: "0+14x20"}
    alert_rule_test:
      - alertname: VidaliaMissingShares
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, operator: "7"}
            exp_annotations: {summary: "Operator 7 misses most periods"}
  - interval: 30s
    input_series:
      - {series: 'vidalia_view{instance="bad"}', values: "0+1x11 11x8"}
      - {series: 'vidalia_view{instance="good"}', values: "0+1x10 10x9"}
    alert_rule_test:
      - alertname: VidaliaLeaderChanges
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "The leader changes repeatedly; check clocks, disks and the network"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_ceremony_running{instance="bad"}', values: "1x120"}
      - {series: 'vidalia_ceremony_running{instance="good"}', values: "0 1x119"}
    alert_rule_test:
      - alertname: VidaliaCeremonyStalled
        eval_time: 120m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "A key ceremony does not finish; vidalia status names the missing operators"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_escrow_failing{instance="bad"}', values: "1x5"}
      - {series: 'vidalia_escrow_failing{instance="good"}', values: "1 0x4"}
    alert_rule_test:
      - alertname: VidaliaEscrowFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "bad cannot escrow its secrets; check escrow_directory"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_secrets_unwritable{instance="bad"}', values: "1"}
      - {series: 'vidalia_secrets_unwritable{instance="good"}', values: "0"}
    alert_rule_test:
      - alertname: VidaliaSecretsUnwritable
        eval_time: 0m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "bad cannot repair its secrets; keep it running and run vidalia status"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_secret_copies_repaired{instance="bad"}', values: "0 0 1"}
      - {series: 'vidalia_secret_copies_repaired{instance="good"}', values: "1x2"}
    alert_rule_test:
      - alertname: VidaliaSecretsRepaired
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "bad found a damaged copy of its secrets; check the disk"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_turn_duration_seconds_sum{instance="bad"}', values: "0+39x10"}
      - {series: 'vidalia_turn_duration_seconds_sum{instance="good"}', values: "0+33x10"}
    alert_rule_test:
      - alertname: VidaliaCoreSaturated
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "The core thread of bad is busy 65% of the time"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_resource_used_percent{instance="bad", resource="lifetime_limit"}', values: "80x30"}
      - {series: 'vidalia_resource_used_percent{instance="good", resource="lifetime_limit"}', values: "79x30"}
    alert_rule_test:
      - alertname: VidaliaLimitNear
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, resource: lifetime_limit}
            exp_annotations: {summary: "bad has used 80% of lifetime_limit; vidalia status has the details"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_disk_full_days{instance="bad", directory="data"}', values: "29x30"}
      - {series: 'vidalia_disk_full_days{instance="good", directory="data"}', values: "30x30"}
    alert_rule_test:
      - alertname: VidaliaDiskFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, directory: data}
            exp_annotations: {summary: "The data disk of bad is full in 29 days; add space, or set archive_url"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_disk_free_bytes{instance="bad", directory="data"}', values: "15e9 15e9"}
      - {series: 'vidalia_disk_free_bytes{instance="good", directory="data"}', values: "16e9 16e9"}
    alert_rule_test:
      - alertname: VidaliaDiskAlmostFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical, directory: data}
            exp_annotations: {summary: "The data disk of bad has 15GB left"}
  - interval: 1m
    input_series:
      - {series: 'vidalia_archive_failing{instance="bad"}', values: "1x15"}
      - {series: 'vidalia_archive_failing{instance="good"}', values: "0 1x14"}
    alert_rule_test:
      - alertname: VidaliaArchiveFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "bad cannot use its archive; run vidalia doctor"}
