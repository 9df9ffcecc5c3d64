# `promtool test rules`: each alert is silent at first, and fires once its condition has held.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'leafsign_ledger_sealed{instance="a"}', values: 0x10 1x30 }
    alert_rule_test:
      - { alertname: LeafsignLedgerSealed, eval_time: 10m }
      - alertname: LeafsignLedgerSealed
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The ledger is sealed; `leafsign cluster status` names the next command.
  - interval: 1m
    input_series:
      - { series: 'leafsign_signer_ready{instance="a"}', values: 0x40 }
      - { series: 'leafsign_signer_ready{instance="b"}', values: 1x10 0x30 }
    alert_rule_test:
      - { alertname: LeafsignNoSignerReady, eval_time: 10m }
      - alertname: LeafsignNoSignerReady
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No signer can sign.
  - interval: 1m
    input_series:
      - { series: 'leafsign_ledger_replicas', values: 3x40 }
      - { series: 'leafsign_ledger_voting_replicas', values: 3x10 2x30 }
    alert_rule_test:
      - { alertname: LeafsignRedundancyLost, eval_time: 12m }
      - alertname: LeafsignRedundancyLost
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Only 2 replicas vote.
  - interval: 1m
    input_series:
      - { series: 'up{job="leafsign", instance="a"}', values: 1x10 0x30 }
    alert_rule_test:
      - { alertname: LeafsignNodeDown, eval_time: 14m }
      - alertname: LeafsignNodeDown
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: warning, job: leafsign, instance: a }
            exp_annotations:
              summary: a does not answer.
  - interval: 1m
    input_series:
      - { series: 'leafsign_signer_requests_total{code="ok"}', values: 0+1000x40 }
      # Only both codes together exceed the threshold.
      - { series: 'leafsign_signer_requests_total{code="unavailable"}', values: 0+1x10 18+8x30 }
      - { series: 'leafsign_signer_requests_total{code="ledger_sealed"}', values: 0+1x10 18+8x30 }
    alert_rule_test:
      - { alertname: LeafsignRequestsUnavailable, eval_time: 10m }
      - alertname: LeafsignRequestsUnavailable
        eval_time: 25m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: More than 1% of requests get 503.
  - interval: 1m
    input_series:
      - { series: 'leafsign_key_capacity_leaves{key="k"}', values: 100x40 }
      - { series: 'leafsign_key_active{key="k"}', values: 1x40 }
      - { series: 'leafsign_key_leased_leaves{key="k"}', values: 10x40 }
      - { series: 'leafsign_key_remaining_leaves{key="k"}', values: 15x10 5x30 }
    alert_rule_test:
      - { alertname: LeafsignKeyCapacityLow, eval_time: 10m }
      - alertname: LeafsignKeyCapacityLow
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: warning, key: k }
            exp_annotations:
              summary: Key k has less than 20% of its leaves left.
  - interval: 1m
    input_series:
      - { series: 'leafsign_key_exhaustion_timestamp_seconds{key="k"}', values: 1000000x500 }
    alert_rule_test:
      - { alertname: LeafsignKeyExhaustionForecast, eval_time: 5h }
      - alertname: LeafsignKeyExhaustionForecast
        eval_time: 7h
        exp_alerts:
          - exp_labels: { severity: warning, key: k }
            exp_annotations:
              summary: At its recent rate, key k is exhausted within 30 days.
  - interval: 1m
    input_series:
      - { series: 'leafsign_key_active{key="k"}', values: 1x10 0x30 }
      - { series: 'leafsign_key_leased_leaves{key="k"}', values: 1x10 0x30 }
      - { series: 'leafsign_key_remaining_leaves{key="k"}', values: 0x40 }
    alert_rule_test:
      - { alertname: LeafsignKeyExhausted, eval_time: 10m }
      - alertname: LeafsignKeyExhausted
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical, key: k }
            exp_annotations:
              summary: Key k is exhausted.
  - interval: 1m
    input_series:
      - { series: 'leafsign_key_active{key="k"}', values: 1x40 }
      - { series: 'leafsign_key_ready{key="k"}', values: 1x10 0x30 }
    alert_rule_test:
      - { alertname: LeafsignFewTreesReady, eval_time: 10m }
      - alertname: LeafsignFewTreesReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, key: k }
            exp_annotations:
              summary: Tree building for key k lags demand; add signers.
  - interval: 1m
    input_series:
      - { series: 'leafsign_ledger_backup_timestamp_seconds', values: 0+60x10 600x30 }
    alert_rule_test:
      - { alertname: LeafsignBackupOld, eval_time: 20m }
      - alertname: LeafsignBackupOld
        eval_time: 27m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The latest backup is more than 10 minutes old, or there is none.
  - interval: 1m
    input_series:
      - { series: 'leafsign_certificate_expiry_timestamp_seconds{instance="a"}', values: 2592900x40 }
      - { series: 'leafsign_store_certificate_expiry_timestamp_seconds{instance="a", host="h"}', values: 1210500x40 }
    alert_rule_test:
      - { alertname: LeafsignCertificateExpiring, eval_time: 10m }
      - alertname: LeafsignCertificateExpiring
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: The certificate of a expires within 30 days.
      - { alertname: LeafsignStoreCertificateExpiring, eval_time: 10m }
      - alertname: LeafsignStoreCertificateExpiring
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, host: h }
            exp_annotations:
              summary: The certificate that a last got from the store h expires within 14 days.
  - interval: 1m
    input_series:
      - { series: 'leafsign_certificate_expiry_timestamp_seconds{instance="a"}', values: 900x40 }
    alert_rule_test:
      - { alertname: LeafsignCertificateExpired, eval_time: 10m }
      - alertname: LeafsignCertificateExpired
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: The certificate of a has expired.
  # Only held leaves remain, and the key is frozen later.
  - interval: 1m
    input_series:
      - { series: 'leafsign_key_capacity_leaves{key="k"}', values: 100x40 }
      - { series: 'leafsign_key_active{key="k"}', values: 1x20 0x20 }
      - { series: 'leafsign_key_held_leaves{key="k"}', values: 30x40 }
      - { series: 'leafsign_key_leased_leaves{key="k"}', values: 0x40 }
      - { series: 'leafsign_key_remaining_leaves{key="k"}', values: 31x10 30x30 }
    alert_rule_test:
      - alertname: LeafsignKeyCapacityLow
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: warning, key: k }
            exp_annotations:
              summary: Key k has less than 20% of its leaves left.
      - { alertname: LeafsignKeyExhausted, eval_time: 10m }
      - alertname: LeafsignKeyExhausted
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical, key: k }
            exp_annotations:
              summary: Key k is exhausted.
      - { alertname: LeafsignKeyExhausted, eval_time: 25m }
  # Healthy clusters, with another `cluster` or another `job`, hide no alert.
  - interval: 1m
    input_series:
      - { series: 'leafsign_signer_ready{job="leafsign", cluster="a"}', values: 0x40 }
      - { series: 'leafsign_signer_ready{job="leafsign", cluster="b"}', values: 1x40 }
      - { series: 'leafsign_signer_ready{job="leafsign-c", cluster="a"}', values: 1x40 }
      - { series: 'leafsign_ledger_replicas{job="leafsign", cluster="a"}', values: 3x40 }
      - { series: 'leafsign_ledger_replicas{job="leafsign", cluster="b"}', values: 3x40 }
      - { series: 'leafsign_ledger_replicas{job="leafsign-c", cluster="a"}', values: 3x40 }
      - { series: 'leafsign_ledger_voting_replicas{job="leafsign", cluster="a"}', values: 2x40 }
      - { series: 'leafsign_ledger_voting_replicas{job="leafsign", cluster="b"}', values: 3x40 }
      - { series: 'leafsign_ledger_voting_replicas{job="leafsign-c", cluster="a"}', values: 3x40 }
      - { series: 'leafsign_ledger_backup_timestamp_seconds{job="leafsign", cluster="a"}', values: 0x40 }
      - { series: 'leafsign_ledger_backup_timestamp_seconds{job="leafsign", cluster="b"}', values: 0+60x40 }
      - { series: 'leafsign_ledger_backup_timestamp_seconds{job="leafsign-c", cluster="a"}', values: 0+60x40 }
      - { series: 'leafsign_signer_requests_total{job="leafsign", cluster="a", code="unavailable"}', values: 0+10x40 }
      - { series: 'leafsign_signer_requests_total{job="leafsign", cluster="b", code="unavailable"}', values: 0x40 }
      - { series: 'leafsign_signer_requests_total{job="leafsign-c", cluster="a", code="unavailable"}', values: 0x40 }
      - { series: 'leafsign_signer_requests_total{job="leafsign", cluster="a", code="ok"}', values: 0x40 }
      - { series: 'leafsign_signer_requests_total{job="leafsign", cluster="b", code="ok"}', values: 0+100000x40 }
      - { series: 'leafsign_signer_requests_total{job="leafsign-c", cluster="a", code="ok"}', values: 0+100000x40 }
      - { series: 'leafsign_key_active{job="leafsign", cluster="a", key="k"}', values: 1x40 }
      - { series: 'leafsign_key_active{job="leafsign", cluster="b", key="k"}', values: 1x40 }
      - { series: 'leafsign_key_active{job="leafsign-c", cluster="a", key="k"}', values: 1x40 }
      - { series: 'leafsign_key_ready{job="leafsign", cluster="a", key="k"}', values: 0x40 }
      - { series: 'leafsign_key_ready{job="leafsign", cluster="b", key="k"}', values: 1x40 }
      - { series: 'leafsign_key_ready{job="leafsign-c", cluster="a", key="k"}', values: 1x40 }
      - { series: 'leafsign_key_leased_leaves{job="leafsign", cluster="a", key="k"}', values: 0x40 }
      - { series: 'leafsign_key_leased_leaves{job="leafsign", cluster="b", key="k"}', values: 0x40 }
      - { series: 'leafsign_key_leased_leaves{job="leafsign-c", cluster="a", key="k"}', values: 0x40 }
      - { series: 'leafsign_key_remaining_leaves{job="leafsign", cluster="a", key="k"}', values: 0x40 }
      - { series: 'leafsign_key_remaining_leaves{job="leafsign", cluster="b", key="k"}', values: 9x40 }
      - { series: 'leafsign_key_remaining_leaves{job="leafsign-c", cluster="a", key="k"}', values: 9x40 }
    alert_rule_test:
      - alertname: LeafsignNoSignerReady
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, job: leafsign, cluster: a }
            exp_annotations:
              summary: No signer can sign.
      - alertname: LeafsignRedundancyLost
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, job: leafsign, cluster: a }
            exp_annotations:
              summary: Only 2 replicas vote.
      - alertname: LeafsignBackupOld
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, job: leafsign, cluster: a }
            exp_annotations:
              summary: The latest backup is more than 10 minutes old, or there is none.
      - alertname: LeafsignRequestsUnavailable
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, job: leafsign, cluster: a }
            exp_annotations:
              summary: More than 1% of requests get 503.
      - alertname: LeafsignKeyExhausted
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, job: leafsign, cluster: a, key: k }
            exp_annotations:
              summary: Key k is exhausted.
      - alertname: LeafsignFewTreesReady
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, job: leafsign, cluster: a, key: k }
            exp_annotations:
              summary: Tree building for key k lags demand; add signers.
  # Every node of one cluster is down, so that it exports nothing.
  - interval: 1m
    input_series:
      - { series: 'up{job="leafsign", cluster="a"}', values: 0x40 }
      - { series: 'up{job="leafsign", cluster="b"}', values: 1x40 }
      - { series: 'leafsign_signer_ready{job="leafsign", cluster="b"}', values: 1x40 }
    alert_rule_test:
      - alertname: LeafsignNoSignerReady
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: critical, job: leafsign, cluster: a }
            exp_annotations:
              summary: No signer can sign.
  - interval: 5m
    input_series:
      - { series: 'leafsign_key_reuse_suspected{key="k"}', values: 0x2 1x2200 }
    alert_rule_test:
      - { alertname: LeafsignKeySuspect, eval_time: 10m }
      - alertname: LeafsignKeySuspect
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: critical, key: k }
            exp_annotations:
              summary: Two histories may have used a leaf of key k; see docs/operating/recovery.md.
      - { alertname: LeafsignKeySuspect, eval_time: 7d1h }
  - interval: 1m
    input_series:
      - { series: 'leafsign_store_state{instance="a", store="s", state="current"}', values: 1x40 }
      - { series: 'leafsign_store_state{instance="a", store="s", state="empty"}', values: 0x40 }
      - { series: 'leafsign_store_state{instance="b", store="s", state="current"}', values: 1x10 0x30 }
    alert_rule_test:
      - { alertname: LeafsignStoreNotCurrent, eval_time: 12m }
      - alertname: LeafsignStoreNotCurrent
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: critical, store: s }
            exp_annotations:
              summary: A replica sees no current record in store s.
  - interval: 1m
    input_series:
      - { series: 'leafsign_ledger_diverged{instance="a"}', values: 0x10 1x30 }
    alert_rule_test:
      - { alertname: LeafsignReplicaDiverged, eval_time: 10m }
      - alertname: LeafsignReplicaDiverged
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: The state of a differs from another replica's.
  - interval: 1m
    input_series:
      - { series: 'leafsign_ledger_archive_damaged{instance="a"}', values: 0x10 1x30 }
    alert_rule_test:
      - { alertname: LeafsignArchiveDamaged, eval_time: 10m }
      - alertname: LeafsignArchiveDamaged
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: No peer has supplied a damaged record of the archive of a.
  - interval: 1m
    input_series:
      - { series: 'leafsign_ledger_archive_unverified{instance="a"}', values: 1x40 }
      - { series: 'leafsign_ledger_archive_unverified{instance="b"}', values: 0x10 1x30 }
    alert_rule_test:
      - { alertname: LeafsignArchiveUnverified, eval_time: 10m }
      - alertname: LeafsignArchiveUnverified
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No replica has verified its old records, so the keys that have some do not sign.
  - interval: 1m
    input_series:
      - { series: 'leafsign_ledger_last_refused_index{instance="a"}', values: 7x10 90x90 }
    alert_rule_test:
      - { alertname: LeafsignDecisionRefused, eval_time: 10m }
      - alertname: LeafsignDecisionRefused
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: A decision of the leader failed its checks.
      - { alertname: LeafsignDecisionRefused, eval_time: 80m }
  - interval: 1m
    input_series:
      - { series: 'leafsign_ledger_skewed_nodes{instance="a"}', values: 0x10 1x30 }
    alert_rule_test:
      - { alertname: LeafsignClockSkew, eval_time: 12m }
      - alertname: LeafsignClockSkew
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: A node's clock is wrong; `leafsign cluster status` names it.
  - interval: 5m
    input_series:
      - { series: 'leafsign_build_info{instance="a", release="1"}', values: 1x400 }
      - { series: 'leafsign_build_info{instance="b", release="2"}', values: 1x400 }
    alert_rule_test:
      - { alertname: LeafsignReleaseMismatch, eval_time: 23h }
      - alertname: LeafsignReleaseMismatch
        eval_time: 25h
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The nodes run 2 different releases.
  - interval: 1m
    input_series:
      - { series: 'leafsign_ledger_disk_available_bytes{instance="a"}', values: 9000x60 9000-100x90 0x10 }
    alert_rule_test:
      - { alertname: LeafsignDiskFilling, eval_time: 60m }
      - alertname: LeafsignDiskFilling
        eval_time: 100m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: At the last hour's rate, the disk of a is full within a day.
      - { alertname: LeafsignDiskFull, eval_time: 100m }
      - alertname: LeafsignDiskFull
        eval_time: 155m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: The disk of a has less than min_free_bytes free.
  - interval: 1m
    input_series:
      - { series: 'leafsign_link_degraded{instance="a", peer="ledger-1"}', values: 0x10 1x4 0 1x30 }
      - { series: 'leafsign_link_degraded{instance="b", peer="ledger-1"}', values: 0x10 1x35 }
      - { series: 'leafsign_link_degraded{instance="b", peer="ledger-2"}', values: 0x18 1 0x25 }
    alert_rule_test:
      - { alertname: LeafsignLinkDegraded, eval_time: 15m }
      - alertname: LeafsignLinkDegraded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, peer: ledger-1 }
            exp_annotations:
              summary: 2 links to ledger-1 are slow, lossy or on TCP; `leafsign cluster status` gives the cause.
  - interval: 1m
    input_series:
      - { series: 'leafsign_link_path{instance="a", peer="ledger-1", path="down"}', values: 0x10 1x30 }
      - { series: 'leafsign_link_path{instance="b", peer="ledger-1", path="udp"}', values: 1x40 }
    alert_rule_test:
      - { alertname: LeafsignLinkDown, eval_time: 14m }
      - alertname: LeafsignLinkDown
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: warning, peer: ledger-1 }
            exp_annotations:
              summary: 1 nodes cannot connect to ledger-1.
  - interval: 1m
    input_series:
      - { series: 'leafsign_ledger_head_usable{instance="a"}', values: 1x10 0x30 }
      - { series: 'leafsign_ledger_head_write_microseconds{instance="b"}', values: 50000x10 400000x30 }
    alert_rule_test:
      - { alertname: LeafsignHeadUnusable, eval_time: 12m }
      - alertname: LeafsignHeadUnusable
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: a cannot write its head, so it does not vote.
      - { alertname: LeafsignHeadSlow, eval_time: 20m }
      - alertname: LeafsignHeadSlow
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: warning, instance: b }
            exp_annotations:
              summary: The store of b takes more than 200 ms to write its head.
  - interval: 1m
    input_series:
      - { series: 'leafsign_store_unretired{instance="a", store="s3://old", denied="true"}', values: 1x3 stale }
      - { series: 'leafsign_store_unretired{instance="b", store="s3://old", denied="true"}', values: _x4 1x5 stale }
      - { series: 'leafsign_store_unretired{instance="b", store="s3://lost", denied="false"}', values: 1x20 }
    alert_rule_test:
      - { alertname: LeafsignOldStoreDenied, eval_time: 4m }
      - alertname: LeafsignOldStoreDenied
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, store: "s3://old" }
            exp_annotations:
              summary: The old store s3://old denies access, so it is not retired, and a restore on it can reuse leaves.
      - { alertname: LeafsignOldStoreDenied, eval_time: 12m }
