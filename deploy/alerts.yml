# Prometheus alert rules for one cluster whose nodes are scraped as the job "lodestone".
# Each runbook annotation names a section of docs/runbook.md.
groups:
  - name: lodestone
    rules:
      - alert: LodestoneClusterDown
        expr: absent(lodestone_node_shard)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node answers"
          runbook: First look
      - alert: LodestoneShardDown
        expr: max(lodestone_cluster_shards) - (count(count_values("shard", lodestone_node_shard) >= 2) or vector(0)) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Fewer than two nodes answer in {{ $value }} of the shards"
          runbook: First look
      - alert: LodestoneShardReadOnly
        expr: >-
          min by (table, shard) (lodestone_replica_read_only) == 1
          or max by (table, shard) (lodestone_replica_can_log_inserts) == 0
          or sum by (table, shard) (lodestone_replica_can_store_inserts) < 2
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} of {{ $labels.table }} refuses inserts"
          runbook: First look
      - alert: LodestonePartsUnavailable
        expr: min by (table, shard) (lodestone_replica_missing_parts) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "No replica of shard {{ $labels.shard }} of {{ $labels.table }} holds every part"
          runbook: No replica has a part
      - alert: LodestoneDiskNearlyFull
        expr: lodestone_disk_free_bytes / lodestone_disk_total_bytes < 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free"
          runbook: Disk full
      - alert: LodestoneNodeDown
        expr: up{job="lodestone"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: Disk lost
      - alert: LodestoneCoordinatorFailing
        expr: max(lodestone_failing_coordinators) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} of the coordinators fail, or are unreachable from a node"
          runbook: One coordinator lost
      - alert: LodestoneEtcdUnavailable
        expr: lodestone_etcd_unavailable == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} reaches no coordinator that has a quorum"
          runbook: First look
      - alert: LodestoneDiskRefusesInserts
        expr: min by (instance) (lodestone_replica_can_store_inserts) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot store inserts"
          runbook: Disk full
      - alert: LodestoneClusterFilesDiffer
        expr: lodestone_cluster_shards < scalar(max(lodestone_cluster_shards))
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The cluster file of {{ $labels.instance }} lacks a shard"
          runbook: Rolling restart
      - alert: LodestoneReplicaBehind
        expr: lodestone_replica_in_sync == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not in sync for {{ $labels.table }}"
          runbook: First look
      - alert: LodestoneRegistryRestored
        expr: time() - max(lodestone_last_restore_timestamp_seconds) < 3600
        labels: {severity: ticket}
        annotations:
          summary: "A registry was damaged and has been restored; find out what changed etcd"
          runbook: Registry rolled back
      - alert: LodestoneMergeFailing
        expr: max_over_time(lodestone_replica_merge_failing[5m]) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A merge of {{ $labels.table }} keeps failing on {{ $labels.instance }}"
          runbook: A merge keeps failing
      - alert: LodestoneWorkFailing
        expr: max_over_time(lodestone_replica_work_failing[5m]) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Background work on {{ $labels.table }} keeps failing on {{ $labels.instance }}"
          runbook: First look
      - alert: LodestoneNodeWorkFailing
        expr: max_over_time(lodestone_node_work_failing[5m]) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Background work keeps failing on {{ $labels.instance }}"
          runbook: First look
      - alert: LodestoneMergesBehind
        expr: lodestone_replica_max_parts_in_partition > 1000
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "A partition of {{ $labels.table }} has {{ $value }} parts on {{ $labels.instance }}"
          runbook: First look
      - alert: LodestoneTableMergesBehind
        expr: lodestone_replica_unmerged_parts > 200000
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.table }} has {{ $value }} unmerged parts on {{ $labels.instance }}"
          runbook: First look
      - alert: LodestoneInsertsRefused
        expr: rate(lodestone_insert_overload_refusals_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses inserts because it is overloaded"
          runbook: First look
      - alert: LodestoneInsertQueueBehind
        expr: max by (table) (lodestone_replica_queue_age_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Inserts into {{ $labels.table }} have waited {{ $value }} s for their shard, so its reads are stale or refused"
          runbook: The insert queue grows
      - alert: LodestoneInsertQueueHalfFull
        expr: lodestone_replica_queued_parts > 36000 or lodestone_replica_queued_bytes > 32 * 2^30
        labels: {severity: page}
        annotations:
          summary: "The insert queue of {{ $labels.table }} in shard {{ $labels.shard }} is half full"
          runbook: The insert queue grows
      - alert: LodestoneQueuedInsertsRejected
        expr: lodestone_replica_rejected_rows > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} acknowledged rows are not in {{ $labels.table }}, because their tokens had been used for other values"
          runbook: The insert queue grows
      - alert: LodestoneKafkaStalled
        expr: lodestone_kafka_paused + lodestone_kafka_failing > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.view }} stores nothing from partition {{ $labels.partition }} of {{ $labels.topic }}"
          runbook: A Kafka consumer is paused
