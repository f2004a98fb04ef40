# The alerts and the dashboard expect the job `keelhaul`, and the labels `node` and `role` on each
# target. `keelhaul generate` writes targets.json with them; link or copy it to this folder.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: keelhaul
    file_sd_configs:
      - files: [targets.json]
