# The alerts and the dashboard expect the job `keelhaul`, and the labels `node` and `role` on each
# target. `keelhaul generate` writes targets.json with them, and metrics.token, without which no
# metric names a tenant or a bucket. Copy both to this folder, and let only Prometheus read the token.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: keelhaul
    authorization:
      credentials_file: metrics.token
    file_sd_configs:
      - files: [targets.json]
