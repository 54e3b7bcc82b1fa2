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
