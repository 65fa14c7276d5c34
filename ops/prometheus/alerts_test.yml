# For each rule, the node "bad" must fire and the node "good" must not.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - { series: 'chainsync_transaction_peers{instance="bad"}', values: 0x12 }
      - { series: 'chainsync_full_node_mempool_size{instance="bad"}', values: 0 0 1x10 }
      - { series: 'chainsync_transaction_peers{instance="good"}', values: 0 2x11 }
      - { series: 'chainsync_full_node_mempool_size{instance="good"}', values: 1x12 }
      - { series: 'chainsync_payment_log_failing{instance="bad"}', values: 1x12 }
      - { series: 'chainsync_payment_log_failing{instance="good"}', values: 1 0x11 }
      - { series: 'chainsync_waiting_payments{instance="bad"}', values: 1x12 }
      - { series: 'chainsync_waiting_payments{instance="good"}', values: 9 9 0x10 }
    alert_rule_test:
      - alertname: ChainsyncPaymentsWaiting
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations: { summary: Logged payments wait on bad }
      - alertname: ChainsyncPaymentLogFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations: { summary: bad cannot log or replay payments }
      - alertname: ChainsyncTransactionsNotSent
        eval_time: 1m
      - alertname: ChainsyncTransactionsNotSent
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations: { summary: "Transactions wait on bad, and no peer accepts them" }
      - alertname: ChainsyncNoTransactionPeers
        eval_time: 11m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: { summary: The full node of bad cannot send transactions }

  - interval: 1m
    input_series:
      - { series: 'chainsync_full_node_state{instance="bad", state="down"}', values: 0 1 1 1 }
      - { series: 'chainsync_full_node_state{instance="good", state="down"}', values: 0 1 0 0 }
      - { series: 'chainsync_full_node_state{instance="good", state="behind"}', values: 1x3 }
    alert_rule_test:
      - alertname: ChainsyncFullNodeFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, state: down, severity: critical }
            exp_annotations: { summary: The full node of bad is down }

  - interval: 1m
    input_series:
      - { series: 'chainsync_full_node_state{instance="bad", state="behind"}', values: 1x20 }
      - { series: 'chainsync_full_node_height{instance="bad"}', values: 7x20 }
      - { series: 'chainsync_full_node_state{instance="good", state="behind"}', values: 1x20 }
      - { series: 'chainsync_full_node_height{instance="good"}', values: 7+1x20 }
    alert_rule_test:
      - alertname: ChainsyncFullNodeBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: { summary: The full node of bad is behind and connects no blocks }

  - interval: 1m
    input_series:
      - { series: 'up{job="chainsync", instance="bad"}', values: 1 0 0 0 }
      - { series: 'up{job="chainsync", instance="good"}', values: 1 0 1 0 }
      - { series: 'up{job="other", instance="good"}', values: 0 0 0 0 }
    alert_rule_test:
      - alertname: ChainsyncDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: chainsync, instance: bad, severity: critical }
            exp_annotations: { summary: bad does not answer scrapes }

  - interval: 1m
    input_series:
      - { series: 'chainsync_state{instance="bad", state="stalled"}', values: 0 1 1 1 }
      - { series: 'chainsync_stalled{instance="bad", code="no_peers"}', values: _ 1 stale _ }
      - { series: 'chainsync_stalled{instance="bad", code="below_anchor"}', values: _ _ 1 1 }
      - { series: 'chainsync_state{instance="good", state="stalled"}', values: 0 1 0 1 }
    alert_rule_test:
      - alertname: ChainsyncStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, state: stalled, severity: critical }
            exp_annotations: { summary: "bad is stalled: below_anchor" }

  - interval: 1m
    input_series:
      - { series: 'chainsync_committed_height{instance="bad"}', values: 5+0x20 }
      - { series: 'chainsync_state{instance="bad", state="syncing"}', values: 1+0x20 }
      - { series: 'chainsync_committed_height{instance="good"}', values: 5+1x20 }
      - { series: 'chainsync_state{instance="good", state="syncing"}', values: 1+0x20 }
      - { series: 'chainsync_committed_height{instance="synced"}', values: 5+0x20 }
      - { series: 'chainsync_state{instance="synced", state="syncing"}', values: 0+0x20 }
    alert_rule_test:
      - alertname: ChainsyncNoProgress
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: { summary: bad is syncing but commits nothing }

  # Neither state lasts, and a restart every few minutes interrupts the series.
  - interval: 1m
    input_series:
      - { series: 'chainsync_committed_height{instance="bad"}', values: 5+0x4 stale 5+0x4 stale 5+0x4 stale 5+0x4 }
      - series: chainsync_state{instance="bad", state="syncing"}
        values: 1 0 1 0 1 stale 1 0 1 0 1 stale 1 0 1 0 1 stale 1 0 1 0 1
      - { series: 'chainsync_committed_height{instance="idle"}', values: 5+0x22 }
      - { series: 'chainsync_state{instance="idle", state="syncing"}', values: 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'chainsync_state{instance="idle", state="synced"}', values: 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 1 1 0 }
    alert_rule_test:
      - alertname: ChainsyncNoProgress
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: { summary: bad is syncing but commits nothing }

  - interval: 1m
    input_series:
      - { series: 'chainsync_committed_height{instance="bad"}', values: 50 60 0 10 }
      - { series: 'chainsync_committed_height{instance="good"}', values: 50 _ 50 60 }
      - { series: 'chainsync_invalid_blocks{instance="bad"}', values: 0 0 1 1 }
      - { series: 'chainsync_invalid_blocks{instance="good"}', values: 1 1 1 0 }
      - { series: 'chainsync_storage_faults_total{instance="bad"}', values: 0 0 0 0 }
      - { series: 'chainsync_repairs_total{instance="bad"}', values: 0 0 3 3 }
      - { series: 'chainsync_storage_faults_total{instance="good"}', values: 2 2 0 0 }
      - { series: 'chainsync_repairs_total{instance="good"}', values: 0 0 0 0 }
      - { series: 'chainsync_config_last_reload_successful{instance="bad"}', values: 1 1 1 0 }
      - { series: 'chainsync_config_last_reload_successful{instance="good"}', values: 1 0 1 1 }
    alert_rule_test:
      - alertname: ChainsyncHeightDecreased
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations: { summary: bad started on an older or empty data directory }
      - alertname: ChainsyncInvalidBlock
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: { summary: The executor of bad rejected a block with valid proof of work }
      - alertname: ChainsyncDiskFaults
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: { summary: The disk of bad failed an operation or returned corrupt data }
      - alertname: ChainsyncReloadFailed
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: { summary: bad has an invalid config and would not restart }

  - interval: 1m
    input_series:
      - { series: 'chainsync_peers{instance="bad", state="connected"}', values: 1+0x20 }
      - { series: 'chainsync_peers{instance="good", state="connected"}', values: 2+0x20 }
      - { series: 'chainsync_peers{instance="good", state="banned"}', values: 0+0x20 }
    alert_rule_test:
      - alertname: ChainsyncFewPeers
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, state: connected, severity: warning }
            exp_annotations: { summary: bad has fewer than 2 peers }

  - interval: 1m
    input_series:
      - { series: 'chainsync_stalled{instance="a", code="no_signer_quorum"}', values: 1+0x20 }
      - { series: 'chainsync_stalled{instance="b", code="no_signer_quorum"}', values: 1+0x20 }
      - { series: 'chainsync_stalled{instance="c", code="signer_conflict"}', values: 1+0x20 }
      - { series: 'chainsync_committed_height{instance="d"}', values: 5+1x20 }
      - { series: 'chainsync_signer_height{instance="d", signer="bad"}', values: 5+0x20 }
      - { series: 'chainsync_signer_height{instance="d", signer="good"}', values: 4+1x20 }
    alert_rule_test:
      - alertname: ChainsyncSignerQuorumLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: 2 nodes receive no quorum of signatures }
      - alertname: ChainsyncSignerConflict
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: 1 nodes have seen a quorum of signers approve a conflicting chain }
      - alertname: ChainsyncSignerBehind
        eval_time: 15m
        exp_alerts:
          - exp_labels: { signer: bad, severity: warning }
            exp_annotations: { summary: Signer bad has stopped signing }

  - interval: 1m
    input_series:
      - { series: 'chainsync_snapshot_conflict_height{instance="a"}', values: 0 0 2000000 }
      - { series: 'chainsync_snapshot_conflict_height{instance="b"}', values: 0 0 0 }
    alert_rule_test:
      - { alertname: ChainsyncSnapshotConflict, eval_time: 1m, exp_alerts: [] }
      - alertname: ChainsyncSnapshotConflict
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: Executors have different states at height 2000000 }

  # Both are down for five hours.
  - interval: 1m
    input_series:
      - { series: 'chainsync_committed_height{instance="bad"}', values: 500 600 _x300 0 10 20 }
      - { series: 'chainsync_committed_height{instance="good"}', values: 500 600 _x300 600 610 620 }
    alert_rule_test:
      - alertname: ChainsyncHeightDecreased
        eval_time: 304m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations: { summary: bad started on an older or empty data directory }

  # "bad" follows peers that are days behind, "slow" loses ground, and "good" is in its first sync.
  - interval: 1m
    input_series:
      - { series: 'chainsync_tip_age_seconds{instance="bad"}', values: 300000+0x60 }
      - { series: 'chainsync_max_tip_age_seconds{instance="bad"}', values: 30+0x60 }
      - { series: 'chainsync_committed_height{instance="bad"}', values: 5+60x60 }
      - { series: 'chainsync_state{instance="bad", state="synced"}', values: 0+0x60 }
      - { series: 'chainsync_commit_limit_height{instance="slow"}', values: 300000+60x60 }
      - { series: 'chainsync_committed_height{instance="slow"}', values: 5+50x60 }
      - { series: 'chainsync_state{instance="slow", state="synced"}', values: 0+0x60 }
      - { series: 'chainsync_tip_age_seconds{instance="good"}', values: 1+0x60 }
      - { series: 'chainsync_max_tip_age_seconds{instance="good"}', values: 30+0x60 }
      - { series: 'chainsync_commit_limit_height{instance="good"}', values: 2000000+60x60 }
      - { series: 'chainsync_committed_height{instance="good"}', values: 5+720x60 }
      - { series: 'chainsync_state{instance="good", state="synced"}', values: 0+0x60 }
    alert_rule_test:
      - alertname: ChainsyncBehind
        eval_time: 60m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: { summary: "bad commits blocks, but is not catching up with the network" }
          - exp_labels: { instance: slow, severity: warning }
            exp_annotations: { summary: "slow commits blocks, but is not catching up with the network" }

  # "low" is at another height and "test" on another chain. The two "tied" nodes have no majority.
  - interval: 1m
    input_series:
      - { series: 'chainsync_sample_height{instance="bad", genesis="main", interval="100"}', values: 200 200 200 200 }
      - { series: 'chainsync_sample_fingerprint{instance="bad", genesis="main", interval="100"}', values: 9 9 9 9 }
      - { series: 'chainsync_sample_height{instance="good", genesis="main", interval="100"}', values: 200 200 300 300 }
      - { series: 'chainsync_sample_fingerprint{instance="good", genesis="main", interval="100"}', values: 7 7 8 8 }
      - { series: 'chainsync_sample_height{instance="good-2", genesis="main", interval="100"}', values: 200 200 300 300 }
      - { series: 'chainsync_sample_fingerprint{instance="good-2", genesis="main", interval="100"}', values: 7 7 8 8 }
      - { series: 'chainsync_sample_height{instance="low", genesis="main", interval="100"}', values: 100x3 }
      - { series: 'chainsync_sample_fingerprint{instance="low", genesis="main", interval="100"}', values: 5x3 }
      - { series: 'chainsync_sample_height{instance="test", genesis="test", interval="100"}', values: 200x3 }
      - { series: 'chainsync_sample_fingerprint{instance="test", genesis="test", interval="100"}', values: 3x3 }
      - { series: 'chainsync_sample_height{instance="tied-1", genesis="third", interval="100"}', values: 0x3 }
      - { series: 'chainsync_sample_fingerprint{instance="tied-1", genesis="third", interval="100"}', values: 1x3 }
      - { series: 'chainsync_sample_height{instance="tied-2", genesis="third", interval="100"}', values: 0x3 }
      - { series: 'chainsync_sample_fingerprint{instance="tied-2", genesis="third", interval="100"}', values: 2x3 }
    alert_rule_test:
      - alertname: ChainsyncDiverged
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations: { summary: bad has committed another block than the fleet at one height }
          - exp_labels: { instance: tied-1, severity: critical }
            exp_annotations: { summary: tied-1 has committed another block than the fleet at one height }
          - exp_labels: { instance: tied-2, severity: critical }
            exp_annotations: { summary: tied-2 has committed another block than the fleet at one height }

  # The fleet is rewound, and only "first" is sampled again at height 400.
  - interval: 1m
    input_series:
      - { series: 'chainsync_sample_height{instance="first", genesis="main", interval="100"}', values: 400 400 500x6 }
      - { series: 'chainsync_sample_fingerprint{instance="first", genesis="main", interval="100"}', values: 9 5 6x6 }
      - { series: 'chainsync_start_time_seconds{instance="first"}', values: 1 2x7 }
      - { series: 'chainsync_sample_height{instance="second", genesis="main", interval="100"}', values: 400 stale 500x6 }
      - { series: 'chainsync_sample_fingerprint{instance="second", genesis="main", interval="100"}', values: 9 stale 6x6 }
      - { series: 'chainsync_start_time_seconds{instance="second"}', values: 1 stale 3x6 }
      - { series: 'chainsync_sample_height{instance="third", genesis="main", interval="100"}', values: 400 stale 500x6 }
      - { series: 'chainsync_sample_fingerprint{instance="third", genesis="main", interval="100"}', values: 9 stale 6x6 }
      - { series: 'chainsync_start_time_seconds{instance="third"}', values: 1 stale 3x6 }
    alert_rule_test:
      - alertname: ChainsyncDiverged
        eval_time: 5m

  # "good-2" misses a scrape, and only "good" and "bad" have a sample at height 801.
  - interval: 1m
    input_series:
      - { series: 'chainsync_sample_height{instance="bad", genesis="main", interval="100"}', values: 800x8 }
      - { series: 'chainsync_sample_fingerprint{instance="bad", genesis="main", interval="100"}', values: 9x8 }
      - { series: 'chainsync_sample_height{instance="bad", genesis="main", interval="1"}', values: 801x8 }
      - { series: 'chainsync_sample_fingerprint{instance="bad", genesis="main", interval="1"}', values: 3x8 }
      - { series: 'chainsync_sample_height{instance="good", genesis="main", interval="100"}', values: 800x8 }
      - { series: 'chainsync_sample_fingerprint{instance="good", genesis="main", interval="100"}', values: 5x8 }
      - { series: 'chainsync_sample_height{instance="good", genesis="main", interval="1"}', values: 801x8 }
      - { series: 'chainsync_sample_fingerprint{instance="good", genesis="main", interval="1"}', values: 6x8 }
      - { series: 'chainsync_sample_height{instance="good-2", genesis="main", interval="100"}', values: _ 800x7 }
      - { series: 'chainsync_sample_fingerprint{instance="good-2", genesis="main", interval="100"}', values: _ 5x7 }
    alert_rule_test:
      - alertname: ChainsyncDiverged
        eval_time: 0m
      - alertname: ChainsyncDiverged
        eval_time: 8m
        exp_alerts:
          - exp_labels: { instance: bad, severity: critical }
            exp_annotations: { summary: bad has committed another block than the fleet at one height }

  # "good" is scraped a little earlier than "first", and "new" is in its first sync.
  - interval: 1m
    input_series:
      - { series: 'chainsync_sample_height{instance="first", genesis="main", interval="1"}', values: 1000+10x20 }
      - { series: 'chainsync_state{instance="first", state="synced"}', values: 1x20 }
      - { series: 'chainsync_sample_height{instance="good", genesis="main", interval="1"}', values: 998+10x20 }
      - { series: 'chainsync_state{instance="good", state="synced"}', values: 1x20 }
      - { series: 'chainsync_sample_height{instance="bad", genesis="main", interval="1"}', values: 1000x20 }
      - { series: 'chainsync_state{instance="bad", state="synced"}', values: 1x20 }
      - { series: 'chainsync_sample_height{instance="new", genesis="main", interval="1"}', values: 0+40x20 }
      - { series: 'chainsync_state{instance="new", state="synced"}', values: 0x20 }
      - { series: 'chainsync_sample_height{instance="test", genesis="test", interval="1"}', values: 7x20 }
      - { series: 'chainsync_state{instance="test", state="synced"}', values: 1x20 }
    alert_rule_test:
      - alertname: ChainsyncBehindFleet
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: bad, genesis: main, interval: "1", severity: warning }
            exp_annotations: { summary: "bad reports that it is synced, but is behind the fleet" }

  # "bad" rejected a block before its first scrape. The mark of "good" is older than its downtime.
  - interval: 1m
    input_series:
      - { series: 'chainsync_invalid_blocks{instance="bad"}', values: _x120 1x5 }
      - { series: 'chainsync_invalid_blocks{instance="good"}', values: 1x40 _x79 1x5 }
    alert_rule_test:
      - alertname: ChainsyncInvalidBlock
        eval_time: 125m
        exp_alerts:
          - exp_labels: { instance: bad, severity: warning }
            exp_annotations: { summary: The executor of bad rejected a block with valid proof of work }

  # "bad-2" forks above the height at which it agrees with the most nodes.
  - interval: 1m
    input_series:
      - { series: 'chainsync_sample_height{instance="bad", genesis="main", interval="256"}', values: 768x3 }
      - { series: 'chainsync_sample_fingerprint{instance="bad", genesis="main", interval="256"}', values: 9x3 }
      - { series: 'chainsync_sample_height{instance="bad", genesis="main", interval="100"}', values: 900x3 }
      - { series: 'chainsync_sample_fingerprint{instance="bad", genesis="main", interval="100"}', values: 9x3 }
      - { series: 'chainsync_sample_height{instance="bad-2", genesis="main", interval="256"}', values: 768x3 }
      - { series: 'chainsync_sample_fingerprint{instance="bad-2", genesis="main", interval="256"}', values: 5x3 }
      - { series: 'chainsync_sample_height{instance="bad-2", genesis="main", interval="100"}', values: 900x3 }
      - { series: 'chainsync_sample_fingerprint{instance="bad-2", genesis="main", interval="100"}', values: 8x3 }
      - { series: 'chainsync_sample_height{instance="good", genesis="main", interval="256"}', values: 768x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good", genesis="main", interval="256"}', values: 5x3 }
      - { series: 'chainsync_sample_height{instance="good", genesis="main", interval="100"}', values: 900x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good", genesis="main", interval="100"}', values: 6x3 }
      - { series: 'chainsync_sample_height{instance="good-2", genesis="main", interval="256"}', values: 768x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-2", genesis="main", interval="256"}', values: 5x3 }
      - { series: 'chainsync_sample_height{instance="good-2", genesis="main", interval="100"}', values: 900x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-2", genesis="main", interval="100"}', values: 6x3 }
      - { series: 'chainsync_sample_height{instance="good-3", genesis="main", interval="256"}', values: 768x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-3", genesis="main", interval="256"}', values: 5x3 }
      - { series: 'chainsync_sample_height{instance="good-3", genesis="main", interval="100"}', values: 900x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-3", genesis="main", interval="100"}', values: 6x3 }
      - { series: 'chainsync_sample_height{instance="low", genesis="main", interval="256"}', values: 768x3 }
      - { series: 'chainsync_sample_fingerprint{instance="low", genesis="main", interval="256"}', values: 5x3 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="ChainsyncDiverged"})
        eval_time: 3m
        exp_samples:
          - { labels: '{instance="bad"}', value: 1 }
          - { labels: '{instance="bad-2"}', value: 1 }

  # The node "late" has repaired its store before the first scrape after a downtime.
  - interval: 1m
    input_series:
      - { series: 'chainsync_storage_faults_total{instance="late"}', values: 0 _x39 0x40 }
      - { series: 'chainsync_repairs_total{instance="late"}', values: 0 _x39 300x40 }
      - { series: 'chainsync_storage_faults_total{instance="good"}', values: 0 _x39 0x40 }
      - { series: 'chainsync_repairs_total{instance="good"}', values: 0 _x39 0x40 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="ChainsyncDiskFaults"})
        eval_time: 43m
        exp_samples:
          - { labels: '{instance="late"}', value: 1 }
      - expr: count by (instance) (ALERTS{alertname="ChainsyncDiskFaults"})
        eval_time: 75m
        exp_samples: []

  # An old repair, and one failed scrape.
  - interval: 1m
    input_series:
      - { series: 'chainsync_storage_faults_total{instance="good"}', values: 1x59 stale 1x60 }
      - { series: 'chainsync_repairs_total{instance="good"}', values: 3x59 stale 3x60 }
      - { series: 'chainsync_invalid_blocks{instance="good"}', values: 1x59 stale 1x60 }
    promql_expr_test:
      - expr: count_over_time(ALERTS[70m])
        eval_time: 120m
        exp_samples: []

  # Only two diverged nodes share height 1048 with the node "lagging".
  - interval: 1m
    input_series:
      - { series: 'chainsync_sample_height{instance="good-0", genesis="main", interval="1"}', values: 1300x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-0", genesis="main", interval="1"}', values: 1x3 }
      - { series: 'chainsync_sample_height{instance="good-0", genesis="main", interval="1024"}', values: 1024x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-0", genesis="main", interval="1024"}', values: 2x3 }
      - { series: 'chainsync_sample_height{instance="good-1", genesis="main", interval="1"}', values: 1300x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-1", genesis="main", interval="1"}', values: 1x3 }
      - { series: 'chainsync_sample_height{instance="good-1", genesis="main", interval="1024"}', values: 1024x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-1", genesis="main", interval="1024"}', values: 2x3 }
      - { series: 'chainsync_sample_height{instance="good-2", genesis="main", interval="1"}', values: 1300x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-2", genesis="main", interval="1"}', values: 1x3 }
      - { series: 'chainsync_sample_height{instance="good-2", genesis="main", interval="1024"}', values: 1024x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-2", genesis="main", interval="1024"}', values: 2x3 }
      - { series: 'chainsync_sample_height{instance="good-3", genesis="main", interval="1"}', values: 1300x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-3", genesis="main", interval="1"}', values: 1x3 }
      - { series: 'chainsync_sample_height{instance="good-3", genesis="main", interval="1024"}', values: 1024x3 }
      - { series: 'chainsync_sample_fingerprint{instance="good-3", genesis="main", interval="1024"}', values: 2x3 }
      - { series: 'chainsync_sample_height{instance="lagging", genesis="main", interval="1"}', values: 1060x3 }
      - { series: 'chainsync_sample_fingerprint{instance="lagging", genesis="main", interval="1"}', values: 3x3 }
      - { series: 'chainsync_sample_height{instance="lagging", genesis="main", interval="1024"}', values: 1024x3 }
      - { series: 'chainsync_sample_fingerprint{instance="lagging", genesis="main", interval="1024"}', values: 2x3 }
      - { series: 'chainsync_sample_height{instance="lagging", genesis="main", interval="8"}', values: 1048x3 }
      - { series: 'chainsync_sample_fingerprint{instance="lagging", genesis="main", interval="8"}', values: 4x3 }
      - { series: 'chainsync_sample_height{instance="bad-0", genesis="main", interval="1"}', values: 1050x3 }
      - { series: 'chainsync_sample_fingerprint{instance="bad-0", genesis="main", interval="1"}', values: 5x3 }
      - { series: 'chainsync_sample_height{instance="bad-0", genesis="main", interval="1024"}', values: 1024x3 }
      - { series: 'chainsync_sample_fingerprint{instance="bad-0", genesis="main", interval="1024"}', values: 6x3 }
      - { series: 'chainsync_sample_height{instance="bad-0", genesis="main", interval="8"}', values: 1048x3 }
      - { series: 'chainsync_sample_fingerprint{instance="bad-0", genesis="main", interval="8"}', values: 7x3 }
      - { series: 'chainsync_sample_height{instance="bad-1", genesis="main", interval="1"}', values: 1050x3 }
      - { series: 'chainsync_sample_fingerprint{instance="bad-1", genesis="main", interval="1"}', values: 5x3 }
      - { series: 'chainsync_sample_height{instance="bad-1", genesis="main", interval="1024"}', values: 1024x3 }
      - { series: 'chainsync_sample_fingerprint{instance="bad-1", genesis="main", interval="1024"}', values: 6x3 }
      - { series: 'chainsync_sample_height{instance="bad-1", genesis="main", interval="8"}', values: 1048x3 }
      - { series: 'chainsync_sample_fingerprint{instance="bad-1", genesis="main", interval="8"}', values: 7x3 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="ChainsyncDiverged"})
        eval_time: 3m
        exp_samples:
          - { labels: '{instance="bad-0"}', value: 1 }
          - { labels: '{instance="bad-1"}', value: 1 }

  - interval: 1m
    input_series:
      - { series: 'chainsync_trust_info{instance="good-0", job="chainsync", fleet_keys="a", signers="s"}', values: 1x40 }
      - { series: 'chainsync_members{instance="good-0", job="chainsync"}', values: 2x40 }
      - { series: 'chainsync_revoked_height{instance="good-0", job="chainsync"}', values: 90x40 }
      - { series: 'chainsync_block_arrival_delay_seconds_sum{instance="good-0", job="chainsync"}', values: 0+1x40 }
      - { series: 'chainsync_block_arrival_delay_seconds_count{instance="good-0", job="chainsync"}', values: 0+1x40 }
      - { series: 'chainsync_trust_info{instance="good-1", job="chainsync", fleet_keys="a", signers="s"}', values: 1x40 }
      - { series: 'chainsync_members{instance="good-1", job="chainsync"}', values: 2x40 }
      - { series: 'chainsync_revoked_height{instance="good-1", job="chainsync"}', values: 90x40 }
      - { series: 'chainsync_block_arrival_delay_seconds_sum{instance="good-1", job="chainsync"}', values: 0+1x40 }
      - { series: 'chainsync_block_arrival_delay_seconds_count{instance="good-1", job="chainsync"}', values: 0+1x40 }
      - { series: 'chainsync_trust_info{instance="bad", job="chainsync", fleet_keys="b", signers="s"}', values: 1x40 }
      - { series: 'chainsync_members{instance="bad", job="chainsync"}', values: 0x40 }
      - { series: 'chainsync_revoked_height{instance="bad", job="chainsync"}', values: 0x40 }
      - { series: 'chainsync_block_arrival_delay_seconds_sum{instance="bad", job="chainsync"}', values: 0+4x40 }
      - { series: 'chainsync_block_arrival_delay_seconds_count{instance="bad", job="chainsync"}', values: 0+1x40 }
    promql_expr_test:
      - expr: count by (instance, alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - { labels: '{instance="bad", alertname="ChainsyncNoMembers"}', value: 1 }
          - { labels: '{instance="bad", alertname="ChainsyncTrustDrift"}', value: 1 }
          - { labels: '{instance="bad", alertname="ChainsyncMissedRewind"}', value: 1 }
          - { labels: '{instance="bad", alertname="ChainsyncSlowNode"}', value: 1 }

  # Bug R16: a node without signers has nothing to revoke.
  - interval: 1m
    input_series:
      - { series: 'chainsync_trust_info{instance="follower", job="chainsync", signers="s"}', values: 1x10 }
      - { series: 'chainsync_revoked_height{instance="follower", job="chainsync"}', values: 90x10 }
      - { series: 'chainsync_trust_info{instance="archive", job="chainsync"}', values: 1x10 }
      - { series: 'chainsync_revoked_height{instance="archive", job="chainsync"}', values: 0x10 }
    alert_rule_test:
      - { alertname: ChainsyncMissedRewind, eval_time: 10m }

  # Bug R17: a job for each fleet.
  - interval: 1m
    input_series:
      - { series: 'up{job="chainsync-east", instance="never-up"}', values: 0x5 }
      - { series: 'up{job="east", instance="once-up"}', values: 1 0x4 }
      - { series: 'chainsync_start_time_seconds{job="east", instance="once-up"}', values: 7 stale }
      - { series: 'up{job="other", instance="once-up"}', values: 0x5 }
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="ChainsyncDown", alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{job="chainsync-east"}', value: 1 }
          - { labels: '{job="east"}', value: 1 }
