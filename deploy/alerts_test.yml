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
            exp_annotations: {summary: Shard 1 has under two ready replicas. "sluice status" says what it waits for.}
          - exp_labels: {severity: page, shard: "2"}
            exp_annotations: {summary: Shard 2 has under two ready replicas. "sluice status" says what it waits for.}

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
            exp_annotations: {summary: lasting keeps refusing requests. Add servers or raise its memory.}
