# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a shard pages with one ready replica or none, and not with two
    interval: 1m
    input_series:
      - {series: 'sluice_ready{role="storage", shard="0", node="storage-0-a"}', values: 1 1 stale}
      - {series: 'sluice_ready{role="storage", shard="0", node="storage-0-b"}', values: 1x10}
      - {series: 'sluice_ready{role="storage", shard="0", node="storage-0-c"}', values: 1x10}
      - {series: 'sluice_ready{role="storage", shard="1", node="storage-1-a"}', values: 1 1 stale}
      - {series: 'sluice_ready{role="storage", shard="1", node="storage-1-b"}', values: 1 1 0x8}
      - {series: 'sluice_ready{role="storage", shard="1", node="storage-1-c"}', values: 1x10}
      - {series: 'sluice_ready{role="storage", shard="2", node="storage-2-a"}', values: 1 1 stale}
      - {series: 'sluice_ready{role="storage", shard="2", node="storage-2-b"}', values: 1 1 stale}
      - {series: 'sluice_ready{role="storage", shard="2", node="storage-2-c"}', values: 1 1 stale}
    alert_rule_test:
      - {eval_time: 1m, alertname: SluiceShardWithoutQuorum}
      - eval_time: 5m
        alertname: SluiceShardWithoutQuorum
        exp_alerts:
          - exp_labels: {severity: page, shard: "1"}
            exp_annotations:
              summary: Shard 1 has under two ready replicas. "sluice status" says what it waits for.
              runbook_url: docs/runbooks.md#sluiceshardwithoutquorum
          - exp_labels: {severity: page, shard: "2"}
            exp_annotations:
              summary: Shard 2 has under two ready replicas. "sluice status" says what it waits for.
              runbook_url: docs/runbooks.md#sluiceshardwithoutquorum

  - name: the map pages if no placer reaches a quorum or none runs, and not for one that is cut off
    interval: 1m
    input_series:
      - {series: 'sluice_map_quorum{cluster="sound", instance="a"}', values: 1x20}
      - {series: 'sluice_map_quorum{cluster="sound", instance="b"}', values: 1 0x19}
      - {series: 'sluice_map_quorum{cluster="waiting", instance="a"}', values: 1 0x19}
      - {series: 'sluice_map_quorum{cluster="dead", instance="a"}', values: 1 stale}
    alert_rule_test:
      - eval_time: 10m
        alertname: SluiceMapWithoutQuorum
        exp_alerts:
          - exp_labels: {severity: page, cluster: waiting}
            exp_annotations: &map
              summary: No shard can get over a second failure, or start as a whole. "sluice status" says what the map waits for.
              runbook_url: docs/runbooks.md#sluicemapwithoutquorum
          - exp_labels: {severity: page, cluster: dead}
            exp_annotations: *map

  - name: a sound cluster does not hide another's shard or racks
    interval: 1m
    input_series:
      - {series: 'sluice_ready{cluster="sound", role="storage", shard="0", node="storage-0-a"}', values: 1x10}
      - {series: 'sluice_ready{cluster="sound", role="storage", shard="0", node="storage-0-b"}', values: 1x10}
      - {series: 'sluice_ready{cluster="old", role="storage", shard="0", node="storage-0-a"}', values: 1x10}
      - {series: 'sluice_replica_shares_rack{cluster="sound"}', values: 0x10}
      - {series: 'sluice_replica_shares_rack{cluster="old"}', values: 1x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: SluiceShardWithoutQuorum
        exp_alerts:
          - exp_labels: {severity: page, cluster: old, shard: "0"}
            exp_annotations:
              summary: Shard 0 has under two ready replicas. "sluice status" says what it waits for.
              runbook_url: docs/runbooks.md#sluiceshardwithoutquorum
      - eval_time: 5m
        alertname: SluiceReplicasShareARack
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: old}
            exp_annotations:
              summary: Some shards have two replicas in one rack. "sluice status" says which to move, and where.
              runbook_url: docs/runbooks.md#sluicereplicassharearack

  - name: a site that lacks spares is named, whichever placer reports it
    interval: 1m
    input_series:
      - {series: 'sluice_site_spares_needed{site="north", instance="a"}', values: 4x9 stale}
      - {series: 'sluice_site_spares_needed{site="north", instance="b"}', values: _x11 4x20}
      - {series: 'sluice_site_spares_needed{site="south", instance="b"}', values: _x11 0x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: SluiceSiteNeedsSpares
        exp_alerts:
          - exp_labels: {severity: ticket, site: north}
            exp_annotations:
              summary: Site north needs 4 more spares, or its machines back.
              runbook_url: docs/runbooks.md#sluicesiteneedsspares

  - name: a burst of refusals is no alert, and a lasting one is
    interval: 1m
    input_series:
      - {series: 'sluice_stream_refusals_total{instance="burst"}', values: 0 500x30}
      - {series: 'sluice_stream_refusals_total{instance="lasting"}', values: 0+10x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: SluiceRefusingForMemory
        exp_alerts:
          - exp_labels: {severity: ticket, instance: lasting}
            exp_annotations:
              summary: lasting keeps refusing requests. Add servers or raise its memory.
              runbook_url: docs/runbooks.md#sluicerefusingformemory

  - name: one write that its sender drops is an alert, and one that it sends again is not
    interval: 1m
    input_series:
      - {series: 'sluice_refused_writes_total{instance="root", code="400"}', values: 0x5 1x30}
      - {series: 'sluice_refused_writes_total{instance="root", code="503"}', values: 0x5 1x30}
    alert_rule_test:
      - eval_time: 10m
        alertname: SluiceWritesRefused
        exp_alerts:
          - exp_labels: {severity: ticket, instance: root, code: "400"}
            exp_annotations:
              summary: root answered writes with 400, and their senders drop those samples.
              runbook_url: docs/runbooks.md#sluicewritesrefused
      - {eval_time: 30m, alertname: SluiceWritesRefused}
      - {eval_time: 20m, alertname: SluiceWritesFailing}

  - name: a clock that runs ahead is an alert, and so is a partial success
    interval: 1m
    input_series:
      - {series: 'sluice_future_samples_total{instance="root"}', values: 0x5 3x90}
      - {series: 'sluice_unsaved_samples_total{instance="root", endpoint="otlp", reason="unsupported"}', values: 0x5 3x90}
      - {series: 'sluice_unsaved_samples_total{instance="root", endpoint="influx", reason="ignored_text"}', values: 0+1x90}
    alert_rule_test:
      - eval_time: 10m
        alertname: SluiceSamplesInTheFuture
        exp_alerts:
          - exp_labels: {severity: ticket, instance: root}
            exp_annotations:
              summary: root gets samples from the future, so a sender's clock may be wrong.
              runbook_url: docs/runbooks.md#sluicesamplesinthefuture
      - {eval_time: 80m, alertname: SluiceSamplesInTheFuture}
      - eval_time: 10m
        alertname: SluicePointsRefused
        exp_alerts:
          - exp_labels: {severity: ticket, instance: root, endpoint: otlp, reason: unsupported}
            exp_annotations:
              summary: root refuses some of OpenTelemetry's points as unsupported.
              runbook_url: docs/runbooks.md#sluicepointsrefused

  - name: a disk that fills is an alert, and a steady one is not
    interval: 1m
    input_series:
      - {series: 'sluice_disk_size_bytes{instance="filling"}', values: 10000x60}
      - {series: 'sluice_disk_free_bytes{instance="filling"}', values: 4000-1x60}
      - {series: 'sluice_disk_size_bytes{instance="steady"}', values: 10000x60}
      - {series: 'sluice_disk_free_bytes{instance="steady"}', values: 2000x60}
    alert_rule_test:
      - eval_time: 50m
        alertname: SluiceDiskFilling
        exp_alerts:
          - exp_labels: {severity: ticket, instance: filling}
            exp_annotations:
              summary: filling has under a tenth of its disk left, or will fill it within a week.
              runbook_url: docs/runbooks.md#sluicediskfilling

  - name: a job that fails its guard is an alert, though all its requests succeeded
    interval: 1m
    input_series:
      - {series: 'sluice_exports_total{instance="root", outcome="complete"}', values: 0x5 1x30}
      - {series: 'sluice_export_jobs_total{instance="root", outcome="rejected"}', values: 0x5 1x30}
      - {series: 'sluice_export_jobs_total{instance="root", outcome="bad_request"}', values: 0x5 1x30}
    alert_rule_test:
      - eval_time: 10m
        alertname: SluiceExportsFailing
        exp_alerts:
          - exp_labels: {severity: ticket, outcome: rejected}
            exp_annotations:
              summary: Exports ended as rejected. Each has a line in its server's log.
              runbook_url: docs/runbooks.md#sluiceexportsfailing

  - name: a retention that differs is an alert, but not during a rolling restart, nor between clusters
    interval: 5m
    input_series:
      - {series: 'sluice_retention_seconds{cluster="stuck", instance="a"}', values: 86400x100}
      - {series: 'sluice_retention_seconds{cluster="stuck", instance="b"}', values: 0x100}
      - {series: 'sluice_retention_seconds{cluster="rolling", instance="a"}', values: 3600x100}
      - {series: 'sluice_retention_seconds{cluster="rolling", instance="b"}', values: 7200x24 3600x75}
    alert_rule_test:
      - {eval_time: 2h, alertname: SluiceRetentionDiffers}
      - eval_time: 7h
        alertname: SluiceRetentionDiffers
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: stuck}
            exp_annotations:
              summary: Replicas run with different retentions, so old days may not expire. "sluice status" names one of each.
              runbook_url: docs/runbooks.md#sluiceretentiondiffers

  - name: a job is overdue only if no root has seen it succeed, also one that has restarted since
    interval: 1h
    input_series:
      - {series: 'sluice_export_job_last_success_timestamp_seconds{instance="a", name="missed"}', values: 0x2 stale}
      - {series: 'sluice_export_job_last_success_timestamp_seconds{instance="a", name="moved"}', values: 0x30}
      - {series: 'sluice_export_job_last_success_timestamp_seconds{instance="b", name="moved"}', values: _x24 86400x6}
      - {series: 'sluice_export_job_last_success_timestamp_seconds{instance="a", name=""}', values: 0x30}
    alert_rule_test:
      - {eval_time: 25h, alertname: SluiceExportOverdue}
      - eval_time: 27h
        alertname: SluiceExportOverdue
        exp_alerts:
          - exp_labels: {severity: ticket, name: missed}
            exp_annotations:
              summary: The job missed has made no complete export for over 26 hours.
              runbook_url: docs/runbooks.md#sluiceexportoverdue

  - name: a dead archive is an alert though nobody reads it, and so is one missing file, but not one request that failed
    interval: 1m
    input_series:
      - {series: 'sluice_archive_failing{job="dead", instance="a"}', values: 0x5 1x30}
      - {series: 'sluice_archive_failing{job="dead", instance="b"}', values: 0x5 1x30}
      - {series: 'sluice_archive_bad_reads_total{job="missing", instance="a"}', values: 0x5 1x30}
      - {series: 'sluice_archive_failed_requests_total{job="blip", instance="a"}', values: 0x5 1x30}
    alert_rule_test:
      - eval_time: 11m
        alertname: SluiceArchiveFailing
        exp_alerts:
          - exp_labels: {severity: page, job: dead}
            exp_annotations:
              summary: 2 storage nodes cannot read the archive, or some file in it.
              runbook_url: docs/runbooks.md#sluicearchivefailing
          - exp_labels: {severity: page, job: missing}
            exp_annotations:
              summary: 1 storage nodes cannot read the archive, or some file in it.
              runbook_url: docs/runbooks.md#sluicearchivefailing
