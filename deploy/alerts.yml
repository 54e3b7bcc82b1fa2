# Example alert rules. They assume that every node is scraped in a job named "sluice".
groups:
  - name: sluice
    rules:
      - alert: SluiceShardWithoutQuorum
        # A dead node has no series, so the shards are those seen in the last day.
        expr: |
          group by (shard) (max_over_time(sluice_ready{role="storage"}[1d]))
            unless sum by (shard) (sluice_ready{role="storage"}) >= 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Shard {{ $labels.shard }} has under two ready replicas. "sluice status" says what it waits for.

      - alert: SluiceNodeDown
        expr: up{job="sluice"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: SluiceNodeNotReady
        expr: sluice_ready == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is still not ready. Its /-/ready says why."

      - alert: SluiceReplicaBlocked
        expr: sluice_replica_blocked == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot recover without a peer or an override."

      - alert: SluiceDiskFull
        expr: sluice_replica_disk_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no room for writes."

      - alert: SluiceDiskDamaged
        expr: increase(sluice_replica_damaged_disks_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found corruption, and refills from its peers. Check its disk."

      - alert: SluiceWritesFailing
        expr: rate(sluice_quorum_failed_writes_total[5m]) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} keeps telling writers to send again."

      - alert: SluiceExportsFailing
        expr: sum by (outcome) (increase(sluice_exports_total{outcome=~"internal|shard_unavailable|partial"}[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Exports ended as {{ $labels.outcome }}. Each has a line in its server's log.

      - alert: SluiceRefusingForMemory
        expr: |
          rate(sluice_stream_refusals_total[5m]) > 0
            or rate(sluice_connection_refusals_total{code="memory_budget"}[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests. Add servers or raise its memory."

      - alert: SluiceInputsFlapping
        expr: sum(rate(sluice_input_switches_total[10m])) > 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Streams keep moving to spare nodes. "sluice status" lists the suspects.

      - alert: SluiceCertificateExpiring
        expr: min(sluice_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A node's certificate expires within 30 days. Run "sluice certs --renew", then restart the nodes in turn.
