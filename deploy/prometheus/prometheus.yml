# Scrape every collector: each counts only the results that it made final.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [rules.yml]

scrape_configs:
  - job_name: sojourn
    scheme: https
    authorization: {credentials_file: /etc/prometheus/sojourn/token}
    tls_config: {ca_file: /etc/prometheus/sojourn/ca.pem}
    static_configs:
      - targets: ["c1.example.net:8441", "c2.example.net:8441", "c3.example.net:8441"]
