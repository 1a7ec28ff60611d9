# Alerts for a cluster whose nodes are scraped as the job "varve". docs/operating/monitoring.md explains them.
groups:
  - name: varve
    rules:
      - alert: VarveNodeDown
        expr: up{job="varve"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it again."

      - alert: VarveNodeFailing
        expr: varve_failing{job="varve"} == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot do its job. Its /health says why."

      - alert: VarveNoWriter
        expr: absent(varve_active{job="varve"} == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No transactor is writing. A refused write's message says why.

      - alert: VarveNoIndexer
        expr: absent(varve_indexer_active{job="varve"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No indexer is active. Writes will slow, and then be refused.

      - alert: VarveIndexerFailing
        expr: sum by (job) (increase(varve_indexer_failures_total{job="varve"}[2m])) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Indexing keeps failing. The indexers' logs say why.

      - alert: VarveIndexingBehind
        expr: max by (job) (varve_unindexed_facts{job="varve"}) > 1000000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Over a million facts are unindexed, which is normal only during an import.

      - alert: VarveLogMemberNotVoting
        expr: varve_log_voting{job="varve"} == 0 and varve_log_member == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not vote. Restart no other storage node."

      - alert: VarveDiskFailing
        expr: >-
          increase(varve_log_disk_failures_total{job="varve"}[5m]) > 0
          or increase(varve_segment_disk_failures_total{job="varve"}[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing. Its /health and its log say which."

      - alert: VarveSegmentDamaged
        expr: varve_segments_damaged{job="varve"} > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has segments that it cannot mend. Run varve verify."

      - alert: VarveDataLost
        expr: varve_indexer_lost{job="varve"} > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: Something has no copy left, and has not been rebuilt. Start any storage node that is down.

      - alert: VarveSegmentsLackCopies
        expr: varve_segments_misplaced{job="varve"} > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Segments on {{ $labels.instance }} lack a copy. Look for a storage node that is down or full."

      - alert: VarveDataInOneZone
        expr: varve_segments_in_one_zone{job="varve"} > 0 or varve_log_in_one_zone{job="varve"} > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} knows of data that the loss of one zone could lose. Start any storage node that is down, and run varve verify."

      - alert: VarveZoneLossStopsWrites
        expr: varve_zone_loss_stops_writes{job="varve"} > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} says that the loss of one zone would stop writes. Run varve verify."

      - alert: VarveNodeBehind
        # Nodes are scraped at different moments, so each is compared with the writer of a minute ago.
        expr: >-
          varve_t{job="varve"} < on (job) group_left () max by (job) (varve_t offset 1m)
          or varve_basis_age_seconds{job="varve"} > 60
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is over a minute behind the writer, or cut off from the log."

      - alert: VarveAccessOutOfDate
        expr: varve_access_version{job="varve"} < on (job) group_left () max by (job) (varve_access_version)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks a change to the tokens or revocations."

      - alert: VarveBackupGone
        expr: last_over_time(varve_backup_lag_seconds{job="varve"}[7d]) unless last_over_time(varve_backup_lag_seconds{job="varve"}[2m])
        labels: { severity: critical }
        annotations:
          summary: "The continuous backup at {{ $labels.instance }} has stopped. Start it again, or silence this if it has moved."

      # One that keeps exiting misses many scrapes.
      - alert: VarveBackupBehind
        expr: last_over_time(varve_backup_lag_seconds{job="varve"}[2m]) > 30
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "A restore would lose over 30 s. The log of {{ $labels.instance }} says why."

      - alert: VarveWritesShed
        expr: increase(varve_transactor_shed_total{job="varve"}[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The writer keeps refusing writes as overloaded.

      - alert: VarveCallersRefused
        expr: increase(varve_network_refusals_total{job="varve"}[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Something keeps calling {{ $labels.instance }} with wrong or revoked credentials. Its log says what."
