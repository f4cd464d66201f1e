# A Prometheus configuration for an operator on the same machine. See docs/installation.md.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - /usr/share/vidalia/alerts.yml
scrape_configs:
  # The alerts and the dashboard need this name. The operator's own label `job` becomes `exported_job`.
  - job_name: vidalia
    static_configs:
      - targets: ["127.0.0.1:7002"]
