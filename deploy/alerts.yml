# Example alert rules. They assume that every node is scraped in a job named "sluice".
# If one Prometheus scrapes several clusters, give the targets of each their own value of the label "cluster".
# Each runbook_url is a path in the release. Put the address of your copy before it.
groups:
  - name: sluice
    rules:
      - alert: SluiceShardWithoutQuorum
        # A dead node has no series, so the shards are those seen in the last day.
        expr: |
          group by (job, cluster, shard) (max_over_time(sluice_ready{role="storage"}[1d]))
            unless sum by (job, cluster, shard) (sluice_ready{role="storage"}) >= 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Shard {{ $labels.shard }} has under two ready replicas. "sluice status" says what it waits for.
          runbook_url: docs/runbooks.md#sluiceshardwithoutquorum

      - alert: SluiceMapWithoutQuorum
        # Only placers have the series, and all of them may be dead.
        expr: |
          group by (job, cluster) (max_over_time(sluice_map_quorum[1d]))
            unless max by (job, cluster) (sluice_map_quorum) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No shard can get over a second failure, or start as a whole. "sluice status" says what the map waits for.
          runbook_url: docs/runbooks.md#sluicemapwithoutquorum

      - alert: SluiceNodeDown
        expr: up{job="sluice"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook_url: docs/runbooks.md#sluicenodedown

      - alert: SluiceNodeNotReady
        expr: sluice_ready == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is still not ready. Its /-/ready says why."
          runbook_url: docs/runbooks.md#sluicenodenotready

      - alert: SluiceReplicaBlocked
        expr: sluice_replica_blocked == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot recover without a peer or an override."
          runbook_url: docs/runbooks.md#sluicereplicablocked

      - alert: SluiceReplicaHalted
        expr: sluice_replica_halted == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} contradicts a peer, or another process has its name. Its /-/ready says which."
          runbook_url: docs/runbooks.md#sluicereplicahalted

      - alert: SluiceReplicaSlow
        expr: avg_over_time(sluice_replica_slow[5m]) > 0.5
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers. Its /-/ready says at what."
          runbook_url: docs/runbooks.md#sluicereplicaslow

      - alert: SluiceReplicasShareARack
        expr: count by (job, cluster) (sluice_replica_shares_rack == 1)
        labels: {severity: ticket}
        annotations:
          summary: Some shards have two replicas in one rack. "sluice status" says which to move, and where.
          runbook_url: docs/runbooks.md#sluicereplicassharearack

      - alert: SluiceSiteNeedsSpares
        # One placer at a time reports the gauge, so a change of placer must not restart the wait.
        expr: max by (job, cluster, site) (max_over_time(sluice_site_spares_needed[3m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Site {{ $labels.site }} needs {{ $value }} more spares, or its machines back.
          runbook_url: docs/runbooks.md#sluicesiteneedsspares

      - alert: SluiceDiskFilling
        expr: |
          sluice_disk_free_bytes < sluice_disk_size_bytes / 10
            or predict_linear(sluice_disk_free_bytes[2d], 7 * 86400) < 0 and sluice_disk_free_bytes < sluice_disk_size_bytes / 2
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has under a tenth of its disk left, or will fill it within a week."
          runbook_url: docs/runbooks.md#sluicediskfilling

      - alert: SluiceDiskFull
        expr: sluice_replica_disk_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no room for writes."
          runbook_url: docs/runbooks.md#sluicediskfull

      - alert: SluiceDiskDamaged
        expr: increase(sluice_replica_damaged_disks_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found corruption, and mends it from its peers. Check its disk."
          runbook_url: docs/runbooks.md#sluicediskdamaged

      - alert: SluiceDamageNotMended
        expr: sluice_replica_unmendable == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has damage that no peer can mend. `sluice status` names the samples."
          runbook_url: docs/runbooks.md#sluicedamagenotmended

      - alert: SluiceArchiveFailing
        # One for the cluster, since a dead bucket fails every node. A missing or damaged file shows only when it is read.
        expr: |
          count by (job, cluster) (sluice_archive_failing == 1 or increase(sluice_archive_failed_requests_total[4m]) > 0
            or increase(sluice_archive_bad_reads_total[1h]) > 0)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} storage nodes cannot read the archive, or some file in it."
          runbook_url: docs/runbooks.md#sluicearchivefailing

      - alert: SluiceReplicasDiffer
        expr: sluice_replica_diverged == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} and a peer hold different samples. `sluice status` says where."
          runbook_url: docs/runbooks.md#sluicereplicasdiffer

      - alert: SluiceRetentionDiffers
        # It differs for as long as a rolling restart takes, too.
        expr: max by (job, cluster) (sluice_retention_seconds) != min by (job, cluster) (sluice_retention_seconds)
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: Replicas run with different retentions, so old days may not expire. "sluice status" names one of each.
          runbook_url: docs/runbooks.md#sluiceretentiondiffers

      - alert: SluiceWritesFailing
        expr: rate(sluice_refused_writes_total{code="503"}[5m]) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} keeps telling writers to send again."
          runbook_url: docs/runbooks.md#sluicewritesfailing

      - alert: SluiceWritesUnrecorded
        expr: rate(sluice_quorum_unrecorded_writes_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot record writes in its --state-dir."
          runbook_url: docs/runbooks.md#sluicewritesunrecorded

      - alert: SluiceWritesRefused
        expr: increase(sluice_refused_writes_total{code=~"4.."}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} answered writes with {{ $labels.code }}, and their senders drop those samples."
          runbook_url: docs/runbooks.md#sluicewritesrefused

      - alert: SluicePointsRefused
        expr: increase(sluice_unsaved_samples_total{endpoint="otlp"}[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses some of OpenTelemetry's points as {{ $labels.reason }}."
          runbook_url: docs/runbooks.md#sluicepointsrefused

      - alert: SluiceSamplesInTheFuture
        expr: increase(sluice_future_samples_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gets samples from the future, so a sender's clock may be wrong."
          runbook_url: docs/runbooks.md#sluicesamplesinthefuture

      - alert: SluiceSenderAtLimit
        expr: max by (token) (max_over_time(sluice_token_at_series_limit[5m])) == 1
        labels: {severity: ticket}
        annotations:
          summary: The token {{ $labels.token }} is at its limit of new series, and the samples of any more are dropped.
          runbook_url: docs/runbooks.md#sluicesenderatlimit

      - alert: SluiceExportsFailing
        expr: |
          sum by (outcome) (increase(sluice_exports_total{outcome=~"internal|shard_unavailable|partial"}[15m])) > 0
            or sum by (outcome) (increase(sluice_export_jobs_total{outcome!~"complete|bad_request|cancelled"}[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Exports ended as {{ $labels.outcome }}. Each has a line in its server's log.
          runbook_url: docs/runbooks.md#sluiceexportsfailing

      - alert: SluiceExportOverdue
        # A root forgets at a restart, so this looks back a week. A day can have 25 hours.
        expr: |
          time() - max by (job, cluster, name) (max_over_time(sluice_export_job_last_success_timestamp_seconds{name!=""}[7d])) > 26 * 3600
        labels: {severity: ticket}
        annotations:
          summary: The job {{ $labels.name }} has made no complete export for over 26 hours.
          runbook_url: docs/runbooks.md#sluiceexportoverdue

      - alert: SluiceRefusingForMemory
        expr: |
          rate(sluice_stream_refusals_total[5m]) > 0
            or rate(sluice_connection_refusals_total{code="memory_budget"}[5m]) > 0
            or rate(sluice_memory_shed_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests. Add servers or raise its memory."
          runbook_url: docs/runbooks.md#sluicerefusingformemory

      - alert: SluiceInputsFlapping
        expr: sum(rate(sluice_input_switches_total[10m])) > 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Streams keep moving to spare nodes. "sluice status" lists the suspects.
          runbook_url: docs/runbooks.md#sluiceinputsflapping

      - alert: SluiceCertificateExpiring
        expr: min(sluice_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A node's certificate expires within 30 days. Run "sluice certs --renew", copy the files, and send the nodes SIGHUP.
          runbook_url: docs/runbooks.md#sluicecertificateexpiring
