# Alert rules for a Prometheus that scrapes the nodes of one cluster as the job "rumordb".
groups:
  - name: rumordb
    rules:
      - alert: RumordbScrapeFailing
        expr: up{job="rumordb"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer at /metrics."
      - alert: RumordbNodesDown
        expr: max(rumordb_nodes{state="down"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A node cannot reach {{ $value }} others. system.nodes names them."
      - alert: RumordbCommitsUnreplicated
        expr: rumordb_unreplicated_commits > 0 and on (instance) rumordb_nodes{state="up"} == 1 and on (instance) rumordb_nodes{state="down"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no other node, and has the only copy of {{ $value }} commits."
      - alert: RumordbRemoteMirrorSuspended
        expr: rumordb_remote_mirror_suspended == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} acknowledges commits without a copy in another region."
      - alert: RumordbRegionLagging
        expr: max by (region) (rumordb_replication_lag_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Queries may lack the last {{ $value | humanizeDuration }} of the writes of {{ $labels.region }}."
      - alert: RumordbDataUnderReplicated
        expr: sum(rumordb_under_replicated_bytes) > 0
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize1024 }}B of replicas have lacked a current copy for an hour."
      - alert: RumordbPurgeBlocked
        expr: max by (node) (rumordb_purge_blocked) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} keeps deleted and expired data on all disks."
      - alert: RumordbPurgeForced
        expr: increase(rumordb_forced_purges_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has purged data without a member. See system.conflicts."
      - alert: RumordbServerErrors
        # Out of memory, a full disk, unavailable data, I/O errors, internal errors and damage.
        expr: sum by (sqlstate) (rate(rumordb_sql_errors_total{sqlstate=~"(53|58|XX).*"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Clients keep receiving SQLSTATE {{ $labels.sqlstate }}."
