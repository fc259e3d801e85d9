# A Prometheus configuration for both regions. Relative paths start at this file's directory; docs/operating/deployment.md says
# which files to copy there.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: custody
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: ca-cert.pem}
    authorization: {credentials_file: monitoring.token}
    file_sd_configs:
      - files: [prometheus-targets.json]
