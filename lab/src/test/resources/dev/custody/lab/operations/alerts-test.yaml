# Input for `promtool test rules`. Each rule has a case that fires and one that does not.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a lasting RPO breach is summed over the region
    interval: 1m
    input_series:
      - series: 'custody_rpo_breached_groups{region="north", node="north-1"}'
        values: 0 1 0 2 2
      - series: 'custody_rpo_breached_groups{region="north", node="north-2"}'
        values: 0 0 0 3 3
    alert_rule_test:
      - {alertname: CustodyRpoBreached, eval_time: 1m, exp_alerts: []}
      - alertname: CustodyRpoBreached
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "5 groups in north have unmirrored writes older than their RPO"}

  - name: held writes fire at once, and paced writes only if they last
    interval: 1m
    input_series:
      - series: 'custody_write_restricted_groups{region="north", group="orders", restriction="held"}'
        values: _ 1
      - series: 'custody_write_restricted_groups{region="north", group="ledger", restriction="held"}'
        values: _ 1
      - series: 'custody_write_restricted_groups{region="north", restriction="held"}'
        values: 0x10
      - series: 'custody_write_restricted_groups{region="north", group="search", restriction="paced"}'
        values: 1x10
      - series: 'custody_write_restricted_groups{region="north", restriction="paced"}'
        values: 2x10
    alert_rule_test:
      - {alertname: CustodyWritesHeld, eval_time: 0m, exp_alerts: []}
      - alertname: CustodyWritesHeld
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations:
              summary: "2 groups in north acknowledge no writes, to hold their RPO"
              description: >-
                To release their writes and give up the RPO: `custody mirror pause ledger orders`.
                `custody status` names any others.
      - {alertname: CustodyWritesPaced, eval_time: 4m, exp_alerts: []}
      - alertname: CustodyWritesPaced
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations:
              summary: "3 groups in north are slowed to the link's rate"
              description: >-
                To release their writes and give up the RPO: `custody mirror pause search`.
                `custody status` names any others.

  - name: a node without a lease at the witness fires, unlike a pair without a witness
    interval: 1m
    input_series:
      - series: 'custody_witness_state{region="north", node="north-1", state="unreachable"}'
        values: 0 1x5
      - series: 'custody_witness_state{region="south", node="south-1", state="none"}'
        values: 1x6
      - series: 'custody_write_restricted_groups{region="north", node="north-1", group="ledger", restriction="isolated"}'
        values: 0 1x5
    alert_rule_test:
      - {alertname: CustodyWitnessUnavailable, eval_time: 2m, exp_alerts: []}
      - alertname: CustodyWitnessUnavailable
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, region: north, state: unreachable}
            exp_annotations:
              summary: "1 nodes in north have no lease at the witness (unreachable), and cannot take over automatically"
      - alertname: CustodyWritesIsolated
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations:
              summary: "1 groups in north acknowledge no writes, without a lease from the witness or the standby"

  - name: a server that keeps crashing fires, unlike one crash or a pending start
    interval: 1m
    input_series:
      - series: 'custody_not_running_servers{region="north", node="north-1", state="crashed"}'
        values: 0 1 0 0 0 0 1 0 1 0 1
      - series: 'custody_not_running_servers{region="north", node="north-1", state="pending"}'
        values: 5x10
    alert_rule_test:
      - {alertname: CustodyServersNotRunning, eval_time: 4m, exp_alerts: []}
      - alertname: CustodyServersNotRunning
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "1 managed servers in north are not running"}

  - name: a server that is down for 90 s does not fire, unlike one that is down for 3 min
    interval: 30s
    input_series:
      - series: 'custody_not_running_servers{region="north", node="north-1", state="unknown"}'
        values: 0 0 1 1 1 0x14 1x10
    alert_rule_test:
      - {alertname: CustodyServersNotRunning, eval_time: 4m, exp_alerts: []}
      - {alertname: CustodyServersNotRunning, eval_time: 5m, exp_alerts: []}
      - {alertname: CustodyServersNotRunning, eval_time: 12m, exp_alerts: []}
      - alertname: CustodyServersNotRunning
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "1 managed servers in north are not running"}

  - name: split-brain risk fires at once
    interval: 1m
    input_series:
      - series: 'custody_split_brain_risk_groups{region="north", node="north-1"}'
        values: 0 600
    alert_rule_test:
      - {alertname: CustodySplitBrainRisk, eval_time: 0m, exp_alerts: []}
      - alertname: CustodySplitBrainRisk
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "600 groups in north may be active in both regions"}

  - name: a node's groups may queue while another node's progress
    interval: 1m
    input_series:
      - series: 'custody_sending_groups{region="north", node="north-1", protection="resyncing"}'
        values: 1x60
      - series: 'custody_sending_groups{region="north", node="north-2", protection="resyncing"}'
        values: 1x60
      - series: 'custody_resync_remaining_bytes{region="north", node="north-1"}'
        values: 900x60
      - series: 'custody_resync_remaining_bytes{region="north", node="north-2"}'
        values: 900-10x30 600x29
    alert_rule_test:
      - {alertname: CustodyResyncStalled, eval_time: 30m, exp_alerts: []}
      - alertname: CustodyResyncStalled
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "The resyncs in north make no progress"}

  - name: a cut stops a resync that has no data to send
    interval: 1m
    input_series:
      - series: 'custody_sending_groups{region="north", node="north-1", protection="peer_unreachable"}'
        values: 1x30
      - series: 'custody_resyncing_groups{region="north", node="north-1"}'
        values: 1x30
      - series: 'custody_resync_remaining_bytes{region="north", node="north-1"}'
        values: 0x30
    alert_rule_test:
      - alertname: CustodyResyncStalled
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "The resyncs in north make no progress"}

  - name: a cut link
    interval: 1m
    input_series:
      - series: 'custody_sending_groups{region="north", node="north-1", protection="peer_unreachable"}'
        values: 0 4x70
      - series: 'custody_sending_groups{region="north", node="north-1", protection="protected"}'
        values: 9 5x70
    alert_rule_test:
      - {alertname: CustodyPeerUnreachable, eval_time: 1m, exp_alerts: []}
      - alertname: CustodyPeerUnreachable
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations: {summary: "4 groups in north cannot reach the peer region"}
      - {alertname: CustodyGroupsUnprotected, eval_time: 59m, exp_alerts: []}
      - alertname: CustodyGroupsUnprotected
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations: {summary: "4 groups in north are not protected"}

  - name: missing replicas are counted by ready nodes only
    interval: 1m
    input_series:
      - series: 'custody_region_missing_replica_groups{region="north", node="north-1"}'
        values: 0x15 7x15
      - series: 'custody_ready{region="north", node="north-1"}'
        values: 1x31
      - series: 'custody_region_missing_replica_groups{region="north", node="north-2"}'
        values: 99x31
      - series: 'custody_ready{region="north", node="north-2"}'
        values: 0x31
    alert_rule_test:
      - {alertname: CustodyReplicaMissing, eval_time: 15m, exp_alerts: []}
      - alertname: CustodyReplicaMissing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations: {summary: "7 groups in north are missing a replica"}

  - name: a failing disk is named
    interval: 1m
    input_series:
      - series: 'custody_disk_failing{region="north", node="north-1"}'
        values: 0x10
      - series: 'custody_disk_failing{region="north", node="north-2"}'
        values: 0x5 1x5
    alert_rule_test:
      - {alertname: CustodyDiskFailing, eval_time: 5m, exp_alerts: []}
      - alertname: CustodyDiskFailing
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, region: north, node: north-2}
            exp_annotations: {summary: "Node north-2 in north has a failing disk"}

  - name: groups without a primary
    interval: 1m
    input_series:
      - series: 'custody_region_groups{region="north", node="north-1"}'
        values: 10x10
      - series: 'custody_groups{region="north", node="north-1", state="active"}'
        values: 6x10
      - series: 'custody_groups{region="north", node="north-2", state="standby"}'
        values: 4x4 1x5
    alert_rule_test:
      - {alertname: CustodyGroupsUnavailable, eval_time: 4m, exp_alerts: []}
      - alertname: CustodyGroupsUnavailable
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "No primary reports on 3 groups in north"}

  - name: the active region is lost
    interval: 1m
    input_series:
      - series: 'custody_region_groups{region="north", node="north-1"}'
        values: 10x3 stale
      - series: 'custody_groups{region="north", node="north-1", state="active"}'
        values: 10x3 stale
      - series: 'custody_region_zookeeper_members{region="north", node="north-1", state="serving"}'
        values: 3x3 stale
      - series: 'custody_sourceless_standby_groups{region="south", node="south-1"}'
        values: 0x3 10x10
    alert_rule_test:
      - {alertname: CustodyGroupsUnavailable, eval_time: 3m, exp_alerts: []}
      - {alertname: CustodyZooKeeperQuorumLost, eval_time: 3m, exp_alerts: []}
      - {alertname: CustodyStandbyWithoutSource, eval_time: 3m, exp_alerts: []}
      - alertname: CustodyGroupsUnavailable
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "No primary reports on 10 groups in north"}
      - alertname: CustodyZooKeeperQuorumLost
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "north has no ZooKeeper quorum"}
      - alertname: CustodyStandbyWithoutSource
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, region: south}
            exp_annotations: {summary: "10 standby groups in south have no answer from a peer that holds custody"}

  - name: a node alternates between down and not ready
    interval: 1m
    input_series:
      - series: 'up{job="custody", instance="a:7100"}'
        values: 0 1 0 1 0 1 0 1
      - series: 'custody_ready{job="custody", instance="a:7100", region="north", node="north-1"}'
        values: stale 0 stale 0 stale 0 stale 0
    alert_rule_test:
      - alertname: CustodyNodeDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: custody, instance: "a:7100"}
            exp_annotations: {summary: "a:7100 does not answer or is not ready"}

  - name: thinned recovery points
    interval: 1m
    input_series:
      - series: 'custody_recovery_point_groups{region="north", node="north-1", condition="ok"}'
        values: 5 3
      - series: 'custody_recovery_point_groups{region="north", node="north-1", condition="thinned"}'
        values: 0 2
    alert_rule_test:
      - {alertname: CustodyRecoveryPointsDegraded, eval_time: 0m, exp_alerts: []}
      - alertname: CustodyRecoveryPointsDegraded
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, region: north, condition: thinned}
            exp_annotations:
              summary: "2 groups in north lack scheduled recovery points (thinned)"
              description: "`custody status` names them, and `custody group show` gives the history that remains."

  - name: stalled commits and transfers
    interval: 1m
    input_series:
      - series: 'custody_stalled_groups{region="north", node="north-1", kind="commit"}'
        values: 0 1 0 2x3
      - series: 'custody_stalled_groups{region="north", node="north-1", kind="transfer"}'
        values: 0 1 0 3x3
    alert_rule_test:
      - {alertname: CustodyCommitsStalled, eval_time: 1m, exp_alerts: []}
      - {alertname: CustodyTransfersStalled, eval_time: 1m, exp_alerts: []}
      - alertname: CustodyCommitsStalled
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "2 groups in north cannot commit writes"}
      - alertname: CustodyTransfersStalled
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations: {summary: "The standby confirms no data for 3 groups in north"}

  - name: the ensemble loses one member and then its quorum
    interval: 1m
    input_series:
      - series: 'custody_region_zookeeper_members{region="north", node="north-1", state="serving"}'
        values: 3x9 2x9 0x5
      - series: 'custody_region_zookeeper_members{region="north", node="north-1", state="electing"}'
        values: 0x9 0x9 1x5
      - series: 'custody_region_zookeeper_members{region="north", node="north-1", state="unreachable"}'
        values: 0x9 1x9 2x5
    alert_rule_test:
      - {alertname: CustodyZooKeeperMemberDown, eval_time: 12m, exp_alerts: []}
      - alertname: CustodyZooKeeperMemberDown
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: warning, region: north}
            exp_annotations: {summary: "1 ZooKeeper members in north are not in the quorum"}
      - {alertname: CustodyZooKeeperQuorumLost, eval_time: 18m, exp_alerts: []}
      - alertname: CustodyZooKeeperQuorumLost
        eval_time: 23m
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: "north has no ZooKeeper quorum"}

  - name: a volume fills up
    interval: 1m
    input_series:
      - series: 'custody_storage_capacity_bytes{region="north", node="north-1"}'
        values: 100x40
      - series: 'custody_storage_available_bytes{region="north", node="north-1"}'
        values: 20x15 19x15 4x8
    alert_rule_test:
      - {alertname: CustodySpaceLow, eval_time: 15m, exp_alerts: []}
      - alertname: CustodySpaceLow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, region: north, node: north-1}
            exp_annotations: {summary: "north-1 has 19% of its space left"}
      - {alertname: CustodySpaceCritical, eval_time: 30m, exp_alerts: []}
      - alertname: CustodySpaceCritical
        eval_time: 33m
        exp_alerts:
          - exp_labels: {severity: critical, region: north, node: north-1}
            exp_annotations: {summary: "north-1 has 4% of its space left"}

  - name: a restart is not an outage
    interval: 1m
    input_series:
      - series: 'up{job="custody", instance="a:7100"}'
        values: 1 0 0 1 0x10
    alert_rule_test:
      - {alertname: CustodyNodeDown, eval_time: 2m, exp_alerts: []}
      - alertname: CustodyNodeDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: custody, instance: "a:7100"}
            exp_annotations: {summary: "a:7100 does not answer or is not ready"}

  - name: a certificate enters its last 30 days
    interval: 1m
    input_series:
      - series: 'custody_certificate_expiry_timestamp_seconds{region="north", node="north-1"}'
        values: 2592300x10
    alert_rule_test:
      - {alertname: CustodyCertificateExpiring, eval_time: 4m, exp_alerts: []}
      - alertname: CustodyCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, region: north, node: north-1}
            exp_annotations: {summary: "The certificate of north-1 expires in 30 days"}
