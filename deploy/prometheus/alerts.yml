# Alert rules for any number of clusters. The labels `job` and `cluster` identify a cluster, so every
# aggregation keeps them. A job's name starts with "leafsign".
# docs/operating/alerts.md has the action for each alert.
groups:
  - name: leafsign
    rules:
      - alert: LeafsignLedgerSealed
        expr: max by (job, cluster) (leafsign_ledger_sealed) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The ledger is sealed; `leafsign cluster status` names the next command.
      - alert: LeafsignKeySuspect
        expr: >-
          max by (job, cluster, key) (leafsign_key_reuse_suspected) == 1
          unless max by (job, cluster, key) (leafsign_key_reuse_suspected offset 7d) == 1
        labels: { severity: critical }
        annotations:
          summary: Two histories may have used a leaf of key {{ $labels.key }}; see docs/operating/recovery.md.
      - alert: LeafsignNoSignerReady
        expr: >-
          group by (job, cluster) (up{job=~"leafsign.*"} or leafsign_signer_ready)
          unless group by (job, cluster) (leafsign_signer_ready == 1)
          or absent(up{job=~"leafsign.*"} or leafsign_signer_ready)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No signer can sign.
      - alert: LeafsignRedundancyLost
        expr: >-
          max by (job, cluster) (leafsign_ledger_voting_replicas)
          < max by (job, cluster) (leafsign_ledger_replicas)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Only {{ $value }} replicas vote.
      - alert: LeafsignStoreNotCurrent
        expr: min by (job, cluster, store) (leafsign_store_state{state="current"}) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: A replica sees no current record in store {{ $labels.store }}.
      # Only the leader reports a denial. `leafsign cluster status` lists every former store that is not fenced.
      - alert: LeafsignOldStoreDenied
        expr: max by (job, cluster, store) (leafsign_store_unretired{denied="true"}) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The old store {{ $labels.store }} denies access, so it is not retired, and a restore on it can reuse leaves.
      - alert: LeafsignHeadUnusable
        expr: leafsign_ledger_head_usable == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write its head, so it does not vote."
      - alert: LeafsignHeadSlow
        expr: avg_over_time(leafsign_ledger_head_write_microseconds[5m]) > 200000
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The store of {{ $labels.instance }} takes more than 200 ms to write its head.
      - alert: LeafsignReplicaDiverged
        expr: leafsign_ledger_diverged == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The state of {{ $labels.instance }} differs from another replica's.
      - alert: LeafsignArchiveDamaged
        expr: leafsign_ledger_archive_damaged == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No peer has supplied a damaged record of the archive of {{ $labels.instance }}.
      - alert: LeafsignArchiveUnverified
        expr: min by (job, cluster) (leafsign_ledger_archive_unverified) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No replica has verified its old records, so the keys that have some do not sign.
      - alert: LeafsignDiskFilling
        expr: predict_linear(leafsign_ledger_disk_available_bytes[1h], 24 * 3600) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: At the last hour's rate, the disk of {{ $labels.instance }} is full within a day.
      - alert: LeafsignDiskFull
        expr: leafsign_ledger_disk_available_bytes == 0
        labels: { severity: critical }
        annotations:
          summary: The disk of {{ $labels.instance }} has less than min_free_bytes free.
      - alert: LeafsignDecisionRefused
        expr: >-
          max by (job, cluster) (max_over_time(leafsign_ledger_last_refused_index[1h]))
          > max by (job, cluster) (min_over_time(leafsign_ledger_last_refused_index[1h]))
        labels: { severity: warning }
        annotations:
          summary: A decision of the leader failed its checks.
      - alert: LeafsignLinkDegraded
        expr: count by (job, cluster, peer) (avg_over_time(leafsign_link_degraded[5m]) > 0.5)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} links to {{ $labels.peer }} are slow, lossy or on TCP; `leafsign cluster status` gives the cause."
      - alert: LeafsignLinkDown
        expr: count by (job, cluster, peer) (leafsign_link_path{path="down"} == 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes cannot connect to {{ $labels.peer }}."
      - alert: LeafsignClockSkew
        expr: max by (job, cluster) (leafsign_ledger_skewed_nodes) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A node's clock is wrong; `leafsign cluster status` names it.
      - alert: LeafsignReleaseMismatch
        expr: count by (job, cluster) (group by (job, cluster, release) (leafsign_build_info)) > 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: The nodes run {{ $value }} different releases.
      - alert: LeafsignNodeDown
        expr: up{job=~"leafsign.*"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: LeafsignRequestsUnavailable
        expr: >-
          sum by (job, cluster) (rate(leafsign_signer_requests_total{code=~"unavailable|ledger_sealed"}[5m]))
          / sum by (job, cluster) (rate(leafsign_signer_requests_total[5m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than 1% of requests get 503.
      - alert: LeafsignKeyCapacityLow
        expr: >-
          min by (job, cluster, key) ((leafsign_key_remaining_leaves + leafsign_key_leased_leaves - leafsign_key_held_leaves
          or leafsign_key_remaining_leaves + leafsign_key_leased_leaves)
          / leafsign_key_capacity_leaves and leafsign_key_active == 1) < 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Key {{ $labels.key }} has less than 20% of its leaves left.
      - alert: LeafsignKeyExhaustionForecast
        expr: >-
          max by (job, cluster, key) (leafsign_key_exhaustion_timestamp_seconds)
          - time() < 30 * 86400
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: At its recent rate, key {{ $labels.key }} is exhausted within 30 days.
      - alert: LeafsignKeyExhausted
        expr: >-
          max by (job, cluster, key) (leafsign_key_remaining_leaves + leafsign_key_leased_leaves) == 0
          and max by (job, cluster, key) (max_over_time(leafsign_key_active[1d])) == 1
          or max by (job, cluster, key) (leafsign_key_remaining_leaves + leafsign_key_leased_leaves - leafsign_key_held_leaves) <= 0
          and max by (job, cluster, key) (leafsign_key_active) == 1
        labels: { severity: critical }
        annotations:
          summary: Key {{ $labels.key }} is exhausted.
      - alert: LeafsignFewTreesReady
        expr: >-
          max by (job, cluster, key) (avg_over_time(leafsign_key_ready[5m])) < 0.9
          and max by (job, cluster, key) (leafsign_key_active) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Tree building for key {{ $labels.key }} lags demand; add signers.
      - alert: LeafsignBackupOld
        expr: time() - max by (job, cluster) (leafsign_ledger_backup_timestamp_seconds) > 600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The latest backup is more than 10 minutes old, or there is none.
      - alert: LeafsignCertificateExpiring
        expr: leafsign_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 30 days.
      # Automatic renewals usually happen 30 days before the expiry.
      - alert: LeafsignCertificateExpired
        expr: leafsign_certificate_expiry_timestamp_seconds - time() <= 0
        labels: { severity: critical }
        annotations:
          summary: The certificate of {{ $labels.instance }} has expired.
      - alert: LeafsignStoreCertificateExpiring
        expr: leafsign_store_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: The certificate that {{ $labels.instance }} last got from the store {{ $labels.host }} expires within 14 days.
