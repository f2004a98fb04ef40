# `page` is for what clients feel or what risks data, `ticket` can wait for the morning, and `info`
# explains the others. docs/operate/observing.md says what to do about each.
#
# The tests run these rules against a live cluster, with the times that are in minutes cut to seconds.
groups:
  - name: keelhaul-clients
    rules:
      - alert: KeelhaulRequestsFailing
        expr: sum(rate(keelhaul_request_failures_total[5m])) / sum(rate(keelhaul_requests_total[5m])) > 0.01
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The cluster fails {{ $value | humanizePercentage }} of requests"
      - alert: KeelhaulSmallRequestsSlow
        expr: histogram_quantile(0.99, sum by (operation, le) (rate(keelhaul_small_request_duration_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 of a small {{ $labels.operation }} is {{ $value | humanizeDuration }}"
      - alert: KeelhaulClientStalled
        expr: sum by (tenant) (keelhaul_stalled_streams) > 0
        for: 5m
        labels: { severity: info }
        annotations:
          summary: "Clients of tenant {{ $labels.tenant }} have stopped moving {{ $value }} streams"
      - alert: KeelhaulMemoryShort
        expr: min_over_time(keelhaul_memory_waiters[2m]) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Streams on {{ $labels.node }} are in line for memory"

  - name: keelhaul-nodes
    rules:
      - alert: KeelhaulNodeDown
        expr: up{job="keelhaul"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} does not answer"
      - alert: KeelhaulNodeNotReady
        expr: keelhaul_ready == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} runs, but does not serve"
      - alert: KeelhaulNodeCouldNotStart
        expr: keelhaul_could_start == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} runs, but could not start again; its log says why"
      - alert: KeelhaulUnhealthy
        expr: max(keelhaul_keeper_healthy) == 0
        for: 60m
        labels: { severity: ticket }
        annotations:
          summary: "The cluster is not healthy, so no node may be stopped; see `keelhaul admin status`"
      - alert: KeelhaulNoKeeperLeads
        expr: absent(keelhaul_keeper_leading == 1)
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "No keeper leads, so nothing is repaired or collected"

  - name: keelhaul-storage
    rules:
      # A node that made no syncs has no mean, and so does not count towards the median.
      - record: node:keelhaul_storage_sync_seconds:mean
        expr: sum by (node) (rate(keelhaul_storage_sync_seconds_sum[10m])) / (sum by (node) (rate(keelhaul_storage_sync_seconds_count[10m])) > 0)
      - record: node:keelhaul_storage_read_duration_seconds:mean
        expr: sum by (node) (rate(keelhaul_storage_read_duration_seconds_sum[10m])) / (sum by (node) (rate(keelhaul_storage_read_duration_seconds_count[10m])) > 0)
      - alert: KeelhaulDiskSlow
        expr: >
          node:keelhaul_storage_sync_seconds:mean > 0.1 > 5 * scalar(quantile(0.5, node:keelhaul_storage_sync_seconds:mean))
          or node:keelhaul_storage_read_duration_seconds:mean > 0.1 > 5 * scalar(quantile(0.5, node:keelhaul_storage_read_duration_seconds:mean))
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.node }} takes {{ $value | humanizeDuration }}, over five times the median"
      - alert: KeelhaulDiskFailing
        expr: keelhaul_storage_health == 2 or increase(keelhaul_storage_disk_failures_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.node }} fails writes or syncs"
      - alert: KeelhaulDiskNearlyFull
        expr: keelhaul_storage_used_bytes / keelhaul_storage_capacity_bytes > 0.85
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is {{ $value | humanizePercentage }} full"
      - alert: KeelhaulAccessLogNotSaved
        expr: rate(keelhaul_access_log_failed_saves_total[1m]) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} cannot save an access log"
      - alert: KeelhaulRepairBehind
        expr: max(keelhaul_keeper_groups_to_repair) > 0
        for: 60m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} groups are still short of copies or pieces"
      - alert: KeelhaulChunksLost
        expr: max(keelhaul_keeper_lost_chunks) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} chunks have no copy left, or too few pieces; keelhaul admin status names their objects"
      - alert: KeelhaulChunksUnreachable
        expr: max(keelhaul_keeper_unreachable_chunks) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} chunks cannot be read while storage nodes are down"

  - name: keelhaul-catalog
    rules:
      - alert: KeelhaulCatalogHasNoLeader
        expr: keelhaul_catalog_has_leader == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} knows of no leader for its shard"
      - alert: KeelhaulCatalogIsUnproven
        expr: keelhaul_catalog_is_unproven == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The shard of {{ $labels.node }} confirms no write; see `keelhaul admin status`"
      - alert: KeelhaulCatalogSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(keelhaul_catalog_client_commit_duration_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 of a commit is {{ $value | humanizeDuration }}"
      - alert: KeelhaulCatalogNearlyFull
        expr: keelhaul_catalog_store_bytes / (keelhaul_catalog_store_bytes + keelhaul_catalog_room_bytes) > 0.8
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} has used {{ $value | humanizePercentage }} of the room for its store"
      - alert: KeelhaulCatalogDiskFailing
        expr: increase(keelhaul_catalog_disk_failures_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has had a disk error, or has found its files damaged"

  - name: keelhaul-mirrors
    rules:
      - alert: KeelhaulMirrorBehind
        expr: keelhaul_keeper_mirror_lag_seconds > 300
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A mirror into this cluster, or a notifier, is {{ $value | humanizeDuration }} behind; see `keelhaul admin status`"
