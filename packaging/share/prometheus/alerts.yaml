# Alert rules for the metrics of both regions' nodes. docs/operating/monitoring.md says what to do about each.
groups:
  - name: custody
    rules:
      - alert: CustodyRpoBreached
        expr: sum by (region) (custody_rpo_breached_groups) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups in {{ $labels.region }} have unmirrored writes older than their RPO"

      - alert: CustodyWritesHeld
        expr: sum by (region) (custody_write_restricted_groups{restriction="held"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups in {{ $labels.region }} acknowledge no writes, to hold their RPO"
          description: >-
            To release their writes and give up the RPO: `custody mirror pause
            {{- range printf "custody_write_restricted_groups{region=%q,group!='',restriction='held'}" $labels.region
            | query | sortByLabel "group" }} {{ .Labels.group }}{{ end }}`. `custody status` names any others.

      - alert: CustodyWritesIsolated
        expr: sum by (region) (custody_write_restricted_groups{restriction="isolated"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups in {{ $labels.region }} acknowledge no writes, without a lease from the witness or the standby"

      - alert: CustodyWitnessUnavailable
        expr: sum by (region, state) (custody_witness_state{state!~"none|leased"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes in {{ $labels.region }} have no lease at the witness ({{ $labels.state }}), and cannot take over automatically"

      - alert: CustodyWritesPaced
        expr: sum by (region) (custody_write_restricted_groups{restriction="paced"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups in {{ $labels.region }} are slowed to the link's rate"
          description: >-
            To release their writes and give up the RPO: `custody mirror pause
            {{- range printf "custody_write_restricted_groups{region=%q,group!='',restriction='paced'}" $labels.region
            | query | sortByLabel "group" }} {{ .Labels.group }}{{ end }}`. `custody status` names any others.

      - alert: CustodySplitBrainRisk
        expr: sum by (region) (custody_split_brain_risk_groups) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups in {{ $labels.region }} may be active in both regions"

      # Groups queue for the link, so only the region's total must fall. For a gauge, resets() counts the decreases.
      # A node of 0.4.0 reports the bytes without the groups.
      - alert: CustodyResyncStalled
        expr: >
          (sum by (region) (custody_resyncing_groups) > 0 or sum by (region) (custody_resync_remaining_bytes) > 0)
          and sum by (region) (resets(custody_resync_remaining_bytes[5m])) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The resyncs in {{ $labels.region }} make no progress"

      # The window bridges the short runs of a server that keeps crashing. It also prolongs an outage by its length.
      - alert: CustodyServersNotRunning
        expr: max_over_time(sum by (region) (custody_not_running_servers{state!~"pending|waiting"})[1m:15s]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} managed servers in {{ $labels.region }} are not running"

      - alert: CustodyPeerUnreachable
        expr: sum by (region) (custody_sending_groups{protection="peer_unreachable"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups in {{ $labels.region }} cannot reach the peer region"

      - alert: CustodyStandbyWithoutSource
        expr: sum by (region) (custody_sourceless_standby_groups) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} standby groups in {{ $labels.region }} have no answer from a peer that holds custody"

      - alert: CustodyGroupsUnprotected
        expr: sum by (region) (custody_sending_groups{protection!="protected"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups in {{ $labels.region }} are not protected"

      - alert: CustodyDiskFailing
        expr: max by (region, node) (custody_disk_failing) == 1
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} in {{ $labels.region }} has a failing disk"

      # A node that is not ready may have an outdated view of the region.
      - alert: CustodyReplicaMissing
        expr: max by (region) (custody_region_missing_replica_groups and custody_ready == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups in {{ $labels.region }} are missing a replica"

      # A region that is lost, or waits for its ZooKeeper members, reports no groups, so its highest count of the last day stands in.
      - alert: CustodyGroupsUnavailable
        expr: >
          max by (region) (custody_region_groups) - sum by (region) (custody_groups) > 0
          or (max by (region) (max_over_time(custody_region_groups[1d])) > 0 unless on (region) custody_region_groups > 0)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No primary reports on {{ $value }} groups in {{ $labels.region }}"

      - alert: CustodyCommitsStalled
        expr: sum by (region) (custody_stalled_groups{kind="commit"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups in {{ $labels.region }} cannot commit writes"

      - alert: CustodyTransfersStalled
        expr: sum by (region) (custody_stalled_groups{kind="transfer"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The standby confirms no data for {{ $value }} groups in {{ $labels.region }}"

      - alert: CustodyZooKeeperMemberDown
        expr: min by (region) (sum without (state) (custody_region_zookeeper_members{state!="serving"})) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ZooKeeper members in {{ $labels.region }} are not in the quorum"

      - alert: CustodyZooKeeperQuorumLost
        expr: >
          max by (region) (custody_region_zookeeper_members{state="serving"}) == 0
          or (0 * max by (region) (last_over_time(custody_region_zookeeper_members{state="serving"}[1d]))
          unless on (region) custody_region_zookeeper_members{state="serving"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has no ZooKeeper quorum"

      - alert: CustodySpaceLow
        expr: custody_storage_available_bytes / custody_storage_capacity_bytes < 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanizePercentage }} of its space left"

      - alert: CustodySpaceCritical
        expr: custody_storage_available_bytes / custody_storage_capacity_bytes < 0.05
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanizePercentage }} of its space left"

      - alert: CustodyRecoveryPointsDegraded
        expr: sum by (region, condition) (custody_recovery_point_groups{condition!="ok"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups in {{ $labels.region }} lack scheduled recovery points ({{ $labels.condition }})"
          description: "`custody status` names them, and `custody group show` gives the history that remains."

      - alert: CustodyNodeDown
        expr: max by (job, instance) (up{job="custody"} == 0 or custody_ready == 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer or is not ready"

      - alert: CustodyCertificateExpiring
        expr: (custody_certificate_expiry_timestamp_seconds - time()) / 86400 < 30
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires in {{ printf \"%.0f\" $value }} days"
