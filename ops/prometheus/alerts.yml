# Alert rules for nodes that are scraped in jobs whose names start with "chainsync". The remedies are in
# docs/guide/monitoring.md. Test them with: promtool test rules alerts_test.yml
groups:
  - name: chainsync
    rules:
      # In a job with another name, a target counts once it has answered as a node.
      - alert: ChainsyncDown
        expr: >-
          up{job=~"chainsync.*"} == 0
          or (up == 0 and on (job, instance) last_over_time(chainsync_start_time_seconds[14d]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"

      # Selects on the state, so that a change of cause does not restart the timer.
      - alert: ChainsyncStalled
        expr: chainsync_state{state="stalled"} == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $labels.instance }} is stalled:
            {{ with printf "chainsync_stalled{instance=%q}" $labels.instance | query }}{{ . | first | label "code" }}{{ end }}

      # Uses ranges, so that neither a short stall nor a restart resets the timer.
      - alert: ChainsyncNoProgress
        expr: >-
          changes(chainsync_committed_height[5m]) == 0
          and ignoring (state) max_over_time(chainsync_state{state="syncing"}[5m]) == 1
          unless ignoring (state) max_over_time(chainsync_state{state="synced"}[5m]) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is syncing but commits nothing"

      # Its peers are behind too, or it would need over four days to reach the commit limit.
      - alert: ChainsyncBehind
        expr: >-
          (
            chainsync_tip_age_seconds > chainsync_max_tip_age_seconds
            or chainsync_commit_limit_height - chainsync_committed_height
              > 0.995 * (chainsync_commit_limit_height offset 30m - chainsync_committed_height offset 30m)
          )
          and changes(chainsync_committed_height[1h]) > 0
          and ignoring (state) chainsync_state{state="synced"} == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} commits blocks, but is not catching up with the network"

      # It says that it is synced, but lacks what another node committed five minutes ago.
      - alert: ChainsyncBehindFleet
        expr: >-
          chainsync_sample_height{interval="1"}
          < on (genesis) group_left max by (genesis) (chainsync_sample_height offset 5m)
          and on (instance) chainsync_state{state="synced"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reports that it is synced, but is behind the fleet"

      # The nodes that contradict a sample of more than half of the fleet. They outvote no other node.
      - record: chainsync:majority_conflict
        expr: >-
          count by (instance) (
            count_values by (genesis, height, instance) ("fingerprint", max by (genesis, height, instance) (
              chainsync_sample_fingerprint * on (instance, interval) group_left (height)
                count_values by (instance, interval) ("height", chainsync_sample_height)
            ))
            and on (genesis, height, fingerprint) (
              count_values by (genesis, height) ("fingerprint", max by (genesis, height, instance) (
                chainsync_sample_fingerprint * on (instance, interval) group_left (height)
                  count_values by (instance, interval) ("height", chainsync_sample_height)
              ))
              < on (genesis, height) group_left () (
                count_values by (genesis, height) ("fingerprint", max by (genesis, height, instance) (
                  chainsync_sample_fingerprint * on (instance, interval) group_left (height)
                    count_values by (instance, interval) ("height", chainsync_sample_height)
                ))
                > on (genesis) group_left count by (genesis) (chainsync_sample_height{interval="1"}) / 2
              )
            )
          )

      # Only heights at which nodes have disagreed within the range count. A node has diverged if it is
      # in the minority at any of them, or in a tie at the one that the most nodes have sampled. Each
      # value is that number of nodes, plus 0 in the majority, 0.5 in a tie and 100000.5 in the minority.
      # A sample from before a node's last start does not count, because a rewind may have removed it.
      # The repeated subquery is not a recording rule, which would store a series for every height.
      - alert: ChainsyncDiverged
        expr: >-
          chainsync:majority_conflict or max by (instance) (
            count_values by (genesis, height, instance) ("fingerprint", last_over_time(max by (genesis, height, instance) (
              chainsync_sample_fingerprint * on (instance, interval) group_left (height)
                count_values by (instance, interval) ("height", chainsync_sample_height)
              unless on (instance) chainsync_start_time_seconds != last_over_time(chainsync_start_time_seconds[15m] @ end())
            )[15m:1m]) unless on (instance) chainsync:majority_conflict)
            * on (genesis, height, fingerprint) group_left () (
              clamp_max(0.5 * (2 - 2 * (
                count_values by (genesis, height) ("fingerprint", last_over_time(max by (genesis, height, instance) (
                  chainsync_sample_fingerprint * on (instance, interval) group_left (height)
                    count_values by (instance, interval) ("height", chainsync_sample_height)
                  unless on (instance) chainsync_start_time_seconds != last_over_time(chainsync_start_time_seconds[15m] @ end())
                )[15m:1m]) unless on (instance) chainsync:majority_conflict)
                / on (genesis, height) group_left count by (genesis, height) (last_over_time(max by (genesis, height, instance) (
                  chainsync_sample_fingerprint * on (instance, interval) group_left (height)
                    count_values by (instance, interval) ("height", chainsync_sample_height)
                  unless on (instance) chainsync_start_time_seconds != last_over_time(chainsync_start_time_seconds[15m] @ end())
                )[15m:1m]) unless on (instance) chainsync:majority_conflict)
                < 1
              )) ^ 100000, 100000.5)
              + on (genesis, height) group_left count by (genesis, height) (last_over_time(max by (genesis, height, instance) (
                chainsync_sample_fingerprint * on (instance, interval) group_left (height)
                  count_values by (instance, interval) ("height", chainsync_sample_height)
                unless on (instance) chainsync_start_time_seconds != last_over_time(chainsync_start_time_seconds[15m] @ end())
              )[15m:1m]) unless on (instance) chainsync:majority_conflict)
            )
          ) % 1 == 0.5
        labels: { severity: critical }
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} has committed another block than the fleet at one height"

      # The range spans the downtime of a disk replacement.
      - alert: ChainsyncHeightDecreased
        expr: >-
          chainsync_committed_height < max_over_time(chainsync_committed_height[14d])
          or resets(chainsync_committed_height[30m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} started on an older or empty data directory"

      - alert: ChainsyncInvalidBlock
        expr: >-
          delta(chainsync_invalid_blocks[30m]) > 0
          or (chainsync_invalid_blocks > 0 unless last_over_time(chainsync_invalid_blocks[1d] offset 30m))
        labels: { severity: warning }
        annotations:
          summary: "The executor of {{ $labels.instance }} rejected a block with valid proof of work"

      - alert: ChainsyncFullNodeFailing
        expr: chainsync_full_node_state{state=~"down|rejecting|forked"} == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The full node of {{ $labels.instance }} is {{ $labels.state }}"

      - alert: ChainsyncNoTransactionPeers
        expr: chainsync_transaction_peers == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The full node of {{ $labels.instance }} cannot send transactions"

      - alert: ChainsyncTransactionsNotSent
        expr: chainsync_transaction_peers == 0 and chainsync_full_node_mempool_size > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Transactions wait on {{ $labels.instance }}, and no peer accepts them"

      - alert: ChainsyncPaymentsWaiting
        expr: chainsync_waiting_payments > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Logged payments wait on {{ $labels.instance }}"

      - alert: ChainsyncPaymentLogFailing
        expr: chainsync_payment_log_failing == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot log or replay payments"

      - alert: ChainsyncFullNodeBehind
        expr: >-
          changes(chainsync_full_node_height[5m]) == 0
          and ignoring (state) chainsync_full_node_state{state="behind"} == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The full node of {{ $labels.instance }} is behind and connects no blocks"

      # The comparisons find faults before the first scrape. Their range spans failed scrapes.
      - alert: ChainsyncDiskFaults
        expr: >-
          increase(chainsync_storage_faults_total[30m]) + increase(chainsync_repairs_total[30m]) > 0
          or (chainsync_storage_faults_total > 0
            unless chainsync_storage_faults_total == last_over_time(chainsync_storage_faults_total[1d] offset 30m))
          or (chainsync_repairs_total > 0
            unless chainsync_repairs_total == last_over_time(chainsync_repairs_total[1d] offset 30m))
          or chainsync_unrepaired_blocks > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} failed an operation or returned corrupt data"

      - alert: ChainsyncFewPeers
        expr: chainsync_peers{state="connected"} < 2
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has fewer than 2 peers"

      - alert: ChainsyncNoMembers
        expr: chainsync_members == 0 and on (instance) chainsync_trust_info{fleet_keys!=""}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has a fleet key, and no member is connected"

      # Leaves time to replace a key. Give each fleet its own job.
      - alert: ChainsyncTrustDrift
        expr: >-
          chainsync_trust_info and on (job, fleet_keys, signers) (
            2 * count by (job, fleet_keys, signers) (chainsync_trust_info)
            <= on (job) group_left count by (job) (chainsync_trust_info)
          )
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has other fleet keys or signers than most nodes"

      - alert: ChainsyncMissedRewind
        expr: >-
          chainsync_revoked_height < on (job) group_left max by (job) (chainsync_revoked_height)
          and on (job, instance) chainsync_trust_info{signers!=""}
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} accepts signatures that other nodes have revoked"

      # Nodes share a block's timestamp, so its error cancels out.
      - alert: ChainsyncSlowNode
        expr: >-
          rate(chainsync_block_arrival_delay_seconds_sum[1h]) / (rate(chainsync_block_arrival_delay_seconds_count[1h]) > 0)
          > on (job) group_left 1 + 2 * quantile by (job) (0.5,
            rate(chainsync_block_arrival_delay_seconds_sum[1h]) / (rate(chainsync_block_arrival_delay_seconds_count[1h]) > 0))
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} gets new blocks much later than most nodes"

      - alert: ChainsyncReloadFailed
        expr: chainsync_config_last_reload_successful == 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has an invalid config and would not restart"

      - alert: ChainsyncSignerQuorumLost
        expr: count(chainsync_stalled{code="no_signer_quorum"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes receive no quorum of signatures"

      - alert: ChainsyncSignerConflict
        expr: count(chainsync_stalled{code="signer_conflict"})
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes have seen a quorum of signers approve a conflicting chain"

      - alert: ChainsyncSnapshotConflict
        expr: max(chainsync_snapshot_conflict_height) > 0
        labels: { severity: critical }
        annotations:
          summary: 'Executors have different states at height {{ $value | printf "%.0f" }}'

      # One alert for each signer, from the best view of it in the fleet.
      - alert: ChainsyncSignerBehind
        expr: >-
          max by (signer) (chainsync_signer_height)
          < max by (signer) (
            chainsync_signer_height * 0 + ignoring (signer) group_left chainsync_committed_height offset 5m
          )
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Signer {{ $labels.signer }} has stopped signing"
