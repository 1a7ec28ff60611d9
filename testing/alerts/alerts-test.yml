# Run with "promtool test rules". Each case compares all the alerts that fire after 40 minutes.
rule_files: [../../conf/prometheus/alerts.yml]
evaluation_interval: 30s
tests:
  - name: a sound and busy cluster raises nothing
    interval: 30s
    input_series:
      - { series: 'up{job="varve",instance="t1"}', values: 1x80 }
      - { series: 'varve_active{job="varve",instance="t1"}', values: 1x80 }
      - { series: 'varve_active{job="varve",instance="t2"}', values: 0x80 }
      - { series: 'varve_indexer_active{job="varve",instance="i1"}', values: 1x80 }
      - { series: 'varve_indexer_failures_total{job="varve",instance="i1"}', values: 0x76 1x3 }
      - { series: 'varve_unindexed_facts{job="varve",instance="t1"}', values: 400000x80 }
      - { series: 'varve_log_member{job="varve",instance="s4"}', values: 0x80 }
      - { series: 'varve_log_voting{job="varve",instance="s4"}', values: 0x80 }
      - { series: 'varve_log_disk_failures_total{job="varve",instance="s1"}', values: 3x80 }
      - { series: 'varve_t{job="varve",instance="t1"}', values: 60000+90000x80 }
      - { series: 'varve_t{job="varve",instance="p1"}', values: 0+90000x80 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: []

  - name: a backup that keeps exiting, and then stays down
    interval: 30s
    input_series:
      - { series: 'varve_backup_lag_seconds{job="varve",instance="b1"}', values: 99 stale 99 stale stale 99 stale 99 stale 99 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"VarveBackup.*"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="VarveBackupBehind"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{alertstate="firing",alertname=~"VarveBackup.*"})
        eval_time: 40m
        exp_samples: [{ labels: '{alertname="VarveBackupGone"}', value: 1 }]

  - name: one of two backups stops
    interval: 30s
    input_series:
      - { series: 'varve_backup_lag_seconds{job="varve",instance="b1"}', values: 1x80 }
      - { series: 'varve_backup_lag_seconds{job="varve",instance="b2"}', values: 1x10 stale }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing",alertname=~"VarveBackup.*"})
        eval_time: 40m
        exp_samples: [{ labels: '{alertname="VarveBackupGone",instance="b2"}', value: 1 }]

  - name: each fault raises its alert
    interval: 30s
    input_series:
      - { series: 'up{job="varve",instance="t1"}', values: 0x80 }
      - { series: 'varve_failing{job="varve",instance="s1"}', values: 1x80 }
      - { series: 'varve_failing{job="varve",instance="s2"}', values: 0x80 }
      - { series: 'varve_active{job="varve",instance="t2"}', values: 0x80 }
      - { series: 'varve_indexer_failures_total{job="varve",instance="i1"}', values: 0+1x80 }
      - { series: 'varve_unindexed_facts{job="varve",instance="t2"}', values: 2000000x80 }
      - { series: 'varve_log_member{job="varve",instance="s1"}', values: 1x80 }
      - { series: 'varve_log_voting{job="varve",instance="s1"}', values: 0x80 }
      - { series: 'varve_log_disk_failures_total{job="varve",instance="s1"}', values: 0+30x80 }
      - { series: 'varve_segment_disk_failures_total{job="varve",instance="s2"}', values: 0+1x80 }
      - { series: 'varve_segments_damaged{job="varve",instance="s2"}', values: 1x80 }
      - { series: 'varve_segments_misplaced{job="varve",instance="s2"}', values: 7x80 }
      - { series: 'varve_segments_in_one_zone{job="varve",instance="s2"}', values: 7x80 }
      - { series: 'varve_segments_in_one_zone{job="varve",instance="s3"}', values: 0x80 }
      - { series: 'varve_zone_loss_stops_writes{job="varve",instance="s1"}', values: 1x80 }
      - { series: 'varve_zone_loss_stops_writes{job="varve",instance="s2"}', values: 0x80 }
      - { series: 'varve_log_in_one_zone{job="varve",instance="s3"}', values: 1x80 }
      - { series: 'varve_t{job="varve",instance="t2"}', values: 9x80 }
      - { series: 'varve_t{job="varve",instance="p1"}', values: 8x80 }
      - { series: 'varve_basis_age_seconds{job="varve",instance="p2"}', values: 0+30x80 }
      - { series: 'varve_access_version{job="varve",instance="p1"}', values: 2x80 }
      - { series: 'varve_access_version{job="varve",instance="p2"}', values: 1x80 }
      - { series: 'varve_indexer_lost{job="varve",instance="i1"}', values: 1x80 }
      - { series: 'varve_transactor_shed_total{job="varve",instance="t2"}', values: 0+1x80 }
      - { series: 'varve_backup_lag_seconds{job="varve",instance="b1"}', values: 0+30x80 }
      - { series: 'varve_backup_lag_seconds{job="varve",instance="b2"}', values: 3x80 }
      - { series: 'varve_network_refusals_total{job="varve",instance="s3"}', values: 0+1x80 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="VarveNodeDown",instance="t1"}', value: 1 }
          - { labels: '{alertname="VarveNodeFailing",instance="s1"}', value: 1 }
          - { labels: '{alertname="VarveDataInOneZone",instance="s2"}', value: 1 }
          - { labels: '{alertname="VarveDataInOneZone",instance="s3"}', value: 1 }
          - { labels: '{alertname="VarveZoneLossStopsWrites",instance="s1"}', value: 1 }
          - { labels: '{alertname="VarveNoWriter"}', value: 1 }
          - { labels: '{alertname="VarveNoIndexer"}', value: 1 }
          - { labels: '{alertname="VarveIndexerFailing"}', value: 1 }
          - { labels: '{alertname="VarveIndexingBehind"}', value: 1 }
          - { labels: '{alertname="VarveLogMemberNotVoting",instance="s1"}', value: 1 }
          - { labels: '{alertname="VarveDiskFailing",instance="s1"}', value: 1 }
          - { labels: '{alertname="VarveDiskFailing",instance="s2"}', value: 1 }
          - { labels: '{alertname="VarveSegmentDamaged",instance="s2"}', value: 1 }
          - { labels: '{alertname="VarveSegmentsLackCopies",instance="s2"}', value: 1 }
          - { labels: '{alertname="VarveNodeBehind",instance="p1"}', value: 1 }
          - { labels: '{alertname="VarveNodeBehind",instance="p2"}', value: 1 }
          - { labels: '{alertname="VarveAccessOutOfDate",instance="p2"}', value: 1 }
          - { labels: '{alertname="VarveDataLost",instance="i1"}', value: 1 }
          - { labels: '{alertname="VarveBackupBehind",instance="b1"}', value: 1 }
          - { labels: '{alertname="VarveWritesShed",instance="t2"}', value: 1 }
          - { labels: '{alertname="VarveCallersRefused",instance="s3"}', value: 1 }
