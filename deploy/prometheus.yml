# Scrapes every gateway. Any API key will do: tidemark key api keys.json --name prometheus --role search
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tidemark
    scrape_interval: 15s
    scheme: https
    authorization:
      credentials_file: tidemark.key
    tls_config:
      ca_file: chain.pem
    static_configs:
      - targets: ["gateway-1:7400", "gateway-2:7400"]
