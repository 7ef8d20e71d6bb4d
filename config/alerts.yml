# Prometheus alert rules for a scrape job named "verdict". See docs/monitoring.md.
groups:
  - name: verdict
    rules:
      - alert: VerdictNodeDown
        expr: up{job="verdict"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node does not answer scrapes.
      - alert: VerdictClusterDown
        expr: absent(up{job="verdict"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node answers scrapes.
      - alert: VerdictNodeProblem
        expr: max by (job, kind, node) (verdict_problem{kind=~"NODE_.*"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }}: {{ $labels.kind }}."
      - alert: VerdictLinkFailed
        expr: max by (job, node, peer) (verdict_problem{kind="LINK_FAILED"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The link between nodes {{ $labels.node }} and {{ $labels.peer }} has failed.
      - alert: VerdictNoControllerQuorum
        expr: verdict_controller_groups_without_quorum > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node sees no quorum for a shard or the metadata log.
      - alert: VerdictSecondCluster
        expr: max by (job) (verdict_problem{kind="SECOND_CLUSTER"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The controllers have no broker, and reject nodes of another cluster.
      - alert: VerdictUnacknowledgedLoss
        expr: max by (job) (verdict_problem{kind="UNACKNOWLEDGED_LOSS"}) == 1
        labels: {severity: critical}
        annotations:
          summary: Keys without a creation time are refused until the loss is acknowledged.
      - alert: VerdictPartitionsOffline
        expr: min by (job) (verdict_offline_partitions) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Partitions have no leader or no live majority.
      - alert: VerdictReadersBlocked
        expr: verdict_oldest_open_transaction_seconds > 90
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A transaction has held back consumers for over 90 s.
      - alert: VerdictUnderReplicated
        expr: verdict_under_replicated_groups > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Groups led by the node have a missing or lagging replica.
      - alert: VerdictCommitsSlow
        expr: histogram_quantile(0.99, rate(verdict_commit_latency_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 commit latency is above 500 ms.
      - alert: VerdictFsyncSlow
        expr: histogram_quantile(0.99, rate(verdict_fsync_seconds_bucket[5m])) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 fsync time is above 200 ms.
      - alert: VerdictFrequentElections
        expr: sum by (job) (increase(verdict_elections_total[10m])) > 20
        labels: {severity: warning}
        annotations:
          summary: The controllers held over 20 elections in 10 minutes.
      - alert: VerdictCommitsRefused
        expr: rate(verdict_decision_refusals_total{error=~"OVERLOADED|NO_QUORUM|DISK_FULL"}[2m]) > 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: A shard leader keeps refusing requests.
      - alert: VerdictWritesRefused
        expr: rate(verdict_write_refusals_total{error=~"OVERLOADED|NO_QUORUM|DISK_FULL"}[2m]) > 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: A broker keeps refusing writes.
      - alert: VerdictKeyStoreFilling
        expr: verdict_key_store_remaining_seconds < 14 * 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Idempotency keys will fill the controller's disk within 14 days.
      - alert: VerdictBackupOverdue
        expr: max by (job) (verdict_problem{kind="BACKUP_OVERDUE"}) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The backup gets no new restore points.
      - alert: VerdictCertificateExpiring
        expr: verdict_certificate_expiring == 1
        labels: {severity: warning}
        annotations:
          summary: The node's certificate, or that of its authority, is due for renewal.
      - alert: VerdictCertificateExpired
        expr: verdict_certificate_remaining_seconds < 0
        labels: {severity: critical}
        annotations:
          summary: The node's certificate has expired, so new connections fail.
      - alert: VerdictCertificateRejected
        expr: verdict_certificate_rejected == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node cannot use its TLS store files, and would not start again.
      - alert: VerdictDiskFull
        expr: verdict_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: The node refuses writes for lack of disk space.
      - alert: VerdictCorruptData
        expr: increase(verdict_corrupt_reads_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A segment on the node could not be read.
