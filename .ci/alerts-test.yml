# Each alert is silent after 10 healthy minutes, and fires after the fault that follows.
rule_files: [../config/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'up{job="verdict",instance="n1"}'
        values: 1x10 0x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictNodeDown}
      - eval_time: 25m
        alertname: VerdictNodeDown
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: warning}
            exp_annotations:
              summary: The node does not answer scrapes.
  - interval: 1m
    input_series:
      - series: 'verdict_controller_groups_without_quorum{job="verdict",instance="n1"}'
        values: 0x10 1x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictNoControllerQuorum}
      - eval_time: 25m
        alertname: VerdictNoControllerQuorum
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: critical}
            exp_annotations:
              summary: The node sees no quorum for a shard or the metadata log.
  - interval: 1m
    input_series:
      - series: 'verdict_offline_partitions{job="verdict",instance="n1"}'
        values: 0x10 1x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictPartitionsOffline}
      - eval_time: 25m
        alertname: VerdictPartitionsOffline
        exp_alerts:
          - exp_labels: {job: verdict, severity: critical}
            exp_annotations:
              summary: Partitions have no leader or no live majority.
  - interval: 1m
    input_series:
      - series: 'verdict_oldest_open_transaction_seconds{job="verdict",instance="n1"}'
        values: 60x10 120x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictReadersBlocked}
      - eval_time: 25m
        alertname: VerdictReadersBlocked
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: critical}
            exp_annotations:
              summary: A transaction has held back consumers for over 90 s.
  - interval: 1m
    input_series:
      - series: 'verdict_under_replicated_groups{job="verdict",instance="n1"}'
        values: 0x10 1x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictUnderReplicated}
      - eval_time: 25m
        alertname: VerdictUnderReplicated
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: warning}
            exp_annotations:
              summary: Groups led by the node have a missing or lagging replica.
  - interval: 1m
    input_series:
      - series: 'verdict_commit_latency_seconds_bucket{job="verdict",instance="n1",le="0.1"}'
        values: 0+100x10 1000x20
      - series: 'verdict_commit_latency_seconds_bucket{job="verdict",instance="n1",le="1"}'
        values: 0+100x30
      - series: 'verdict_commit_latency_seconds_bucket{job="verdict",instance="n1",le="+Inf"}'
        values: 0+100x30
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictCommitsSlow}
      - eval_time: 25m
        alertname: VerdictCommitsSlow
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: warning}
            exp_annotations:
              summary: The p99 commit latency is above 500 ms.
  - interval: 1m
    input_series:
      - series: 'verdict_fsync_seconds_bucket{job="verdict",instance="n1",le="0.1"}'
        values: 0+100x10 1000x20
      - series: 'verdict_fsync_seconds_bucket{job="verdict",instance="n1",le="1"}'
        values: 0+100x30
      - series: 'verdict_fsync_seconds_bucket{job="verdict",instance="n1",le="+Inf"}'
        values: 0+100x30
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictFsyncSlow}
      - eval_time: 25m
        alertname: VerdictFsyncSlow
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: warning}
            exp_annotations:
              summary: The p99 fsync time is above 200 ms.
  - interval: 1m
    input_series:
      - series: 'verdict_elections_total{job="verdict",instance="n1"}'
        values: 6x10 6+5x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictFrequentElections}
      - eval_time: 25m
        alertname: VerdictFrequentElections
        exp_alerts:
          - exp_labels: {job: verdict, severity: warning}
            exp_annotations:
              summary: The controllers held over 20 elections in 10 minutes.
  - interval: 1m
    input_series:
      - series: 'verdict_decision_refusals_total{job="verdict",instance="n1",error="OVERLOADED"}'
        values: 0x10 0+600x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictCommitsRefused}
      - eval_time: 25m
        alertname: VerdictCommitsRefused
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, error: OVERLOADED, severity: warning}
            exp_annotations:
              summary: A shard leader keeps refusing requests.
  - interval: 1m
    input_series:
      - series: 'verdict_write_refusals_total{job="verdict",instance="n1",error="OVERLOADED"}'
        values: 0x10 0+600x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictWritesRefused}
      - eval_time: 25m
        alertname: VerdictWritesRefused
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, error: OVERLOADED, severity: warning}
            exp_annotations:
              summary: A broker keeps refusing writes.
  - interval: 1m
    input_series:
      - series: 'verdict_disk_full{job="verdict",instance="n1"}'
        values: 0x10 1x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictDiskFull}
      - eval_time: 25m
        alertname: VerdictDiskFull
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: critical}
            exp_annotations:
              summary: The node refuses writes for lack of disk space.
  - interval: 1m
    input_series:
      - series: 'verdict_corrupt_reads_total{job="verdict",instance="n1"}'
        values: 0x15 1x15
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictCorruptData}
      - eval_time: 25m
        alertname: VerdictCorruptData
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: warning}
            exp_annotations:
              summary: A segment on the node could not be read.
  - interval: 1m
    input_series:
      - series: 'up{job="verdict",instance="n1"}'
        values: 1x10 0x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictClusterDown}
      - eval_time: 25m
        alertname: VerdictClusterDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No node answers scrapes.
  - interval: 1m
    input_series:
      - series: 'verdict_problem{job="verdict",instance="n1",kind="NODE_IMPAIRED",node="7"}'
        values: 0x10 1x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictNodeProblem}
      - eval_time: 25m
        alertname: VerdictNodeProblem
        exp_alerts:
          - exp_labels: {job: verdict, kind: NODE_IMPAIRED, node: "7", severity: warning}
            exp_annotations:
              summary: "Node 7: NODE_IMPAIRED."
  - interval: 1m
    input_series:
      - series: 'verdict_problem{job="verdict",instance="n1",kind="LINK_FAILED",node="2",peer="7"}'
        values: 0x10 1x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictLinkFailed}
      - eval_time: 25m
        alertname: VerdictLinkFailed
        exp_alerts:
          - exp_labels: {job: verdict, node: "2", peer: "7", severity: warning}
            exp_annotations:
              summary: The link between nodes 2 and 7 has failed.
  - interval: 1m
    input_series:
      - series: 'verdict_key_store_remaining_seconds{job="verdict",instance="n1"}'
        values: 1296000x20 1123200x30
    alert_rule_test:
      - {eval_time: 30m, alertname: VerdictKeyStoreFilling}
      - eval_time: 40m
        alertname: VerdictKeyStoreFilling
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: warning}
            exp_annotations:
              summary: Idempotency keys will fill the controller's disk within 14 days.
  - interval: 1m
    input_series:
      - series: 'verdict_problem{job="verdict",instance="n1",kind="SECOND_CLUSTER"}'
        values: 0x10 1x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictSecondCluster}
      - eval_time: 25m
        alertname: VerdictSecondCluster
        exp_alerts:
          - exp_labels: {job: verdict, severity: critical}
            exp_annotations:
              summary: The controllers have no broker, and reject nodes of another cluster.
  - interval: 1m
    input_series:
      - series: 'verdict_problem{job="verdict",instance="n1",kind="UNACKNOWLEDGED_LOSS"}'
        values: 0x10 1x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictUnacknowledgedLoss}
      - eval_time: 25m
        alertname: VerdictUnacknowledgedLoss
        exp_alerts:
          - exp_labels: {job: verdict, severity: critical}
            exp_annotations:
              summary: Keys without a creation time are refused until the loss is acknowledged.
  - interval: 1m
    input_series:
      - series: 'verdict_certificate_expiring{job="verdict",instance="n1"}'
        values: 0x10 1x20
      - series: 'verdict_certificate_rejected{job="verdict",instance="n1"}'
        values: 0x10 1x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictCertificateExpiring}
      - {eval_time: 13m, alertname: VerdictCertificateRejected}
      - eval_time: 11m
        alertname: VerdictCertificateExpiring
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: warning}
            exp_annotations:
              summary: The node's certificate, or that of its authority, is due for renewal.
      - eval_time: 25m
        alertname: VerdictCertificateRejected
        exp_alerts:
          - exp_labels: {job: verdict, instance: n1, severity: warning}
            exp_annotations:
              summary: The node cannot use its TLS store files, and would not start again.
  - interval: 1m
    input_series:
      - series: 'verdict_problem{job="verdict",instance="n1",kind="BACKUP_OVERDUE"}'
        values: 0x10 1x20
    alert_rule_test:
      - {eval_time: 10m, alertname: VerdictBackupOverdue}
      - eval_time: 25m
        alertname: VerdictBackupOverdue
        exp_alerts:
          - exp_labels: {job: verdict, severity: critical}
            exp_annotations:
              summary: The backup gets no new restore points.
