openapi: 3.1.0
info:
  title: Custody API
  version: '1'
  description: >-
    Every node serves this API for its own region. A request body is at most 32 MiB. Unknown keys and query parameters
    are refused. Only a request that failed with status 500 or 503 may have taken effect, and it is safe to send again.
    Changes and reads of disk content need an operator's token. A change without a request_id can carry one in the
    header X-Request-Id, and then acts once: its repeat has no further effect, or fails with request_id_conflict. A response
    that repeats an earlier attempt's result has the header X-Request-Repeated. A change that has the header X-Change-Count fails with superseded
    if a related one has begun since that count was read; a client that may abandon a request needs it. A node without a ZooKeeper quorum answers from its cache of nodes and
    placements, and gives that cache's age in the response header X-Cache-Age-Seconds.
security:
  - token: []

paths:
  /v1/ready:
    get:
      operationId: getReadiness
      summary: Whether the node can serve requests
      security: []
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Readiness'}}}
        '503':
          description: Not ready
          content: {application/json: {schema: {$ref: '#/components/schemas/Readiness'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ready/restart:
    get:
      operationId: getRestartReadiness
      summary: Whether this node's groups and ZooKeeper ensemble have all their members
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RestartReadiness'}}}
        '503':
          description: The probe has failed
          content: {application/json: {schema: {$ref: '#/components/schemas/RestartReadiness'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/health:
    get:
      operationId: getHealth
      summary: Whether the node's event loops run
      security: []
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        '503':
          description: The probe has failed
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        default: {$ref: '#/components/responses/Error'}
  /metrics:
    get:
      operationId: getMetrics
      summary: The node's metrics, in Prometheus's text format
      responses:
        '200':
          description: OK
          content: {text/plain: {}}
        default: {$ref: '#/components/responses/Error'}
  /v1/openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This document
      responses:
        '200':
          description: OK
          content: {application/yaml: {}}
        default: {$ref: '#/components/responses/Error'}
  /v1/caller:
    get:
      operationId: getCaller
      summary: The name and role of the request's token
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/CallerView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/login:
    post:
      operationId: startLogin
      summary: Start a single sign-on at the identity provider
      security: []
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/DeviceLogin'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/login/token:
    post:
      operationId: requestLoginTokens
      summary: Poll a single sign-on, or renew its token
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/LoginTokenRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/LoginTokens'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/change-count:
    get:
      operationId: getChangeCount
      summary: How many requests for a change the region has begun, for the header X-Change-Count
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ChangeCount'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/audit:
    get:
      operationId: listAuditEvents
      summary: The region's audit trail, most recently recorded first
      description: A page can be short or empty. Repeat the request with cursor set to next_cursor until that is null.
      parameters:
        - $ref: '#/components/parameters/AuditGroup'
        - $ref: '#/components/parameters/AuditActor'
        - $ref: '#/components/parameters/AuditAction'
        - $ref: '#/components/parameters/AuditRequestId'
        - $ref: '#/components/parameters/SinceMillis'
        - $ref: '#/components/parameters/UntilMillis'
        - $ref: '#/components/parameters/AuditCursor'
        - $ref: '#/components/parameters/Limit'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/AuditPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/region:
    get:
      operationId: getRegion
      summary: The region's identity and pairing
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RegionView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/region/pair:
    post:
      operationId: pairRegion
      summary: Pair this region with its peer
      description: >-
        Send each region the other's identity. Repeating it only refreshes the link addresses. The region whose name
        sorts first issues odd epochs.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PairRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RegionView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/witness:
    get:
      operationId: getWitness
      summary: The answering node's contact with the witness
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/WitnessStatus'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: changeWitness
      summary: Add, replace or remove the witness
      description: Send both regions the same settings_version. No group takes over automatically until both have it.
      parameters:
        - $ref: '#/components/parameters/DryRun'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/WitnessChange'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/WitnessStatus'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/witness/reset:
    post:
      operationId: resetWitness
      summary: Let a restarted witness serve this region without having heard its peer
      description: The peer must be down. It returns the state from before the reset.
      parameters:
        - $ref: '#/components/parameters/DryRun'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/WitnessStatus'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    get:
      operationId: getStatus
      summary: Counts of nodes and groups
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RegionStatus'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: The region's nodes
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/NodeList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/reports/capacity:
    get:
      operationId: getCapacityReport
      summary: The storage nodes' space, its growth, and the days until it is full
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/CapacityReport'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups:
    get:
      operationId: listGroups
      summary: All groups, sorted by name
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/GroupList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/drills:
    get:
      operationId: listDrills
      summary: The drills that run in this region, each a group named GROUP.drill
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/GroupList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/query:
    post:
      operationId: queryGroups
      summary: The selected groups, sorted by name
      description: >-
        The list includes every unavailable group that might match.
      parameters:
        - $ref: '#/components/parameters/IgnoreMissing'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/GroupSelection'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/GroupList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/drain:
    post:
      operationId: drainNode
      summary: Move a node's replicas to other nodes
      description: >-
        The drain is complete when a dry run reports a replica_count of 0.
      parameters:
        - $ref: '#/components/parameters/NodeName'
        - $ref: '#/components/parameters/DryRun'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/NodeChangeView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/undrain:
    post:
      operationId: undrainNode
      summary: Let a node hold replicas again
      parameters:
        - $ref: '#/components/parameters/NodeName'
        - $ref: '#/components/parameters/DryRun'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/NodeChangeView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/maintenance:
    post:
      operationId: startMaintenance
      summary: Let a node be down without a repair
      description: >-
        It replaces any earlier maintenance of the node. A group with one copy left is repaired regardless.
      parameters:
        - $ref: '#/components/parameters/NodeName'
        - $ref: '#/components/parameters/DryRun'
        - $ref: '#/components/parameters/DurationSeconds'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/NodeChangeView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/maintenance/cancel:
    post:
      operationId: cancelMaintenance
      summary: End a node's maintenance
      parameters:
        - $ref: '#/components/parameters/NodeName'
        - $ref: '#/components/parameters/DryRun'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/NodeChangeView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{node}/remove:
    post:
      operationId: removeNode
      summary: Forget a stopped node, and rebuild its replicas
      parameters:
        - $ref: '#/components/parameters/NodeName'
        - $ref: '#/components/parameters/DryRun'
        - $ref: '#/components/parameters/ForceRemoval'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/NodeChangeView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/region/stop:
    post:
      operationId: stopRegion
      summary: Make every running node exit after 5 s, with all its replicas in sync
      parameters:
        - $ref: '#/components/parameters/DryRun'
        - $ref: '#/components/parameters/ForceStop'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RegionStopView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/region/recover:
    post:
      operationId: recoverRegion
      summary: Form a ZooKeeper quorum without lost members
      description: >-
        Send it to a node in zookeeper_members, which serves it even while it is not ready. A dry run names the lost
        members and says what could be lost. While the status has awaits_node_list, it only confirms the nodes.
      parameters:
        - $ref: '#/components/parameters/DryRun'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RegionRecoveryRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RegionRecoveryView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/recover:
    post:
      operationId: recoverGroups
      summary: Stop groups from waiting for lost nodes
      description: >-
        An empty list selects all groups. The response omits those that wait for none of the nodes.
      parameters:
        - $ref: '#/components/parameters/DryRun'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/GroupRecoveryRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/GroupRecoveryView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/apply:
    post:
      operationId: applyGroups
      summary: Create or update groups
      description: >-
        Send the whole file to both regions. Each changes its own groups and skips the rest. A region that refuses one
        group changes none.
      parameters:
        - $ref: '#/components/parameters/DryRun'
        - $ref: '#/components/parameters/ForceCreation'
        - $ref: '#/components/parameters/RemoveDisks'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ApplyRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ApplyResult'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}:
    get:
      operationId: getGroup
      summary: One group with its spec and backups
      parameters:
        - $ref: '#/components/parameters/GroupName'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/GroupDetail'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}/history:
    get:
      operationId: getGroupHistory
      summary: The group's custody changes in this region, oldest first
      parameters:
        - $ref: '#/components/parameters/GroupName'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/GroupHistory'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}/diff:
    get:
      operationId: diffGroup
      summary: Compare the group's diverged blocks with the fork snapshot
      parameters:
        - $ref: '#/components/parameters/GroupName'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/GroupDiff'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}/pins:
    post:
      operationId: pinSnapshot
      summary: Keep a snapshot readable until it has been unused for a minute
      parameters:
        - $ref: '#/components/parameters/GroupName'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PinRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/PinnedSnapshot'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}/digest:
    post:
      operationId: digestRange
      summary: Digest a range of a disk in a pinned snapshot
      parameters:
        - $ref: '#/components/parameters/GroupName'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/DigestRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RangeDigest'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/reports/rpo:
    post:
      operationId: queryRpoHistories
      summary: This region's record of how far the selected groups' standbys were behind
      description: A region records only while it holds custody. A time that neither region has recorded is unknown.
      parameters:
        - $ref: '#/components/parameters/IgnoreMissing'
        - $ref: '#/components/parameters/SinceMillis'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/GroupSelection'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RpoHistoryList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/reports/rto:
    get:
      operationId: listTimelines
      summary: This region's part in a failover, takeover or drill, for each group
      description: The ID `automatic` selects each group's latest automatic takeover.
      parameters:
        - $ref: '#/components/parameters/ReportRequestId'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/TimelineList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/servers:
    get:
      operationId: listServers
      summary: List the servers of the region's active groups
      parameters:
        - $ref: '#/components/parameters/AttachedGroup'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ServerList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}/servers/{server}:
    post:
      operationId: changeServer
      summary: Hand over an external server's disks, or migrate or restart a managed server
      description: It returns once the request is durable. `GET /v1/servers` shows the outcome.
      parameters:
        - $ref: '#/components/parameters/GroupName'
        - $ref: '#/components/parameters/ServerName'
        - $ref: '#/components/parameters/DryRun'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ServerChangeRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ServerChangeView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}/servers/{server}/logs:
    post:
      operationId: readServerLogs
      summary: Read the last 16 KiB of a managed server's output and serial console
      parameters:
        - $ref: '#/components/parameters/GroupName'
        - $ref: '#/components/parameters/ServerName'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ServerLogs'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/groups/{name}/rebuild:
    post:
      operationId: rebuildReplicas
      summary: Replace the named nodes' replicas with copies of another in-sync replica
      description: It returns once the request is durable, before the copies are complete.
      parameters:
        - $ref: '#/components/parameters/GroupName'
        - $ref: '#/components/parameters/DryRun'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RebuildRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RebuildView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/jobs:
    post:
      operationId: submitJob
      summary: Submit, join or retry a takeover, release or resync
      description: >-
        It returns once the job is durable. A known request_id joins its job if action, selection, target and force are the same,
        and is a request_id_conflict if not.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/JobRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/JobView'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listJobs
      summary: The newest jobs first
      parameters:
        - $ref: '#/components/parameters/Limit'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/JobList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/jobs/{request_id}:
    get:
      operationId: getJob
      summary: One job with the result of each group
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/WaitSeconds'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/JobView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/jobs/{request_id}/progress:
    get:
      operationId: getJobProgress
      summary: The bytes, rate and remaining time of a resync's transfers, which outlast the job
      parameters:
        - $ref: '#/components/parameters/RequestId'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/JobProgress'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/jobs/{request_id}/priority:
    post:
      operationId: setJobPriority
      summary: Change the link priority of a resync's transfers. After status 503, send it again
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/DryRun'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/JobPriorityRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/JobProgress'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/jobs/{request_id}/cancel:
    post:
      operationId: cancelJob
      summary: Cancel the groups that have not passed their point of no return
      parameters:
        - $ref: '#/components/parameters/RequestId'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/JobView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/attachments:
    get:
      operationId: listAttachments
      summary: The NBD clients of all the region's nodes
      description: Every node is asked afresh, and has 4 s to answer.
      parameters:
        - $ref: '#/components/parameters/AttachedGroup'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/AttachmentList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backups:
    get:
      operationId: listBackups
      summary: All divergence backups
      parameters:
        - $ref: '#/components/parameters/CreatedBy'
        - $ref: '#/components/parameters/Empty'
        - $ref: '#/components/parameters/Cause'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BackupList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backups/query:
    post:
      operationId: queryBackups
      summary: The backups of the selected groups
      parameters:
        - $ref: '#/components/parameters/CreatedBy'
        - $ref: '#/components/parameters/Empty'
        - $ref: '#/components/parameters/Cause'
        - $ref: '#/components/parameters/IgnoreMissing'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/GroupSelection'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BackupList'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backups/{id}:
    get:
      operationId: getBackup
      summary: One backup's label
      parameters:
        - $ref: '#/components/parameters/BackupId'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BackupView'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backups/{id}/disks/{disk}/changes:
    get:
      operationId: listBackupChanges
      summary: One page of the ranges of a backup's disk that were written since the fork
      description: In a copy from the other region, the list also holds the ranges that this region wrote.
      parameters:
        - $ref: '#/components/parameters/BackupId'
        - $ref: '#/components/parameters/DiskName'
        - $ref: '#/components/parameters/Offset'
        - $ref: '#/components/parameters/SinceBackup'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/BackupChanges'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backups/{id}/disks/{disk}/content:
    get:
      operationId: downloadBackupDisk
      summary: The ranges of a backup's disk that hold data
      description: >-
        The ASCII bytes CSPARSE1, then big-endian frames of type (1 byte), value (8), payload length (4), payload, and
        the CRC32C of those four (4). Type 1 starts the stream, and its value is the disk size. Type 2 carries the
        data at offset value. Type 3 ends the stream, and its value is the total of the data lengths. Type 4 ends a
        failed stream with a UTF-8 message. Type 5 has the offset of a 4 KiB block that no replica can supply.
        Type 6, sent only with since, has the offset of a range of zeroes, and its length (8) as the payload.
      parameters:
        - $ref: '#/components/parameters/BackupId'
        - $ref: '#/components/parameters/DiskName'
        - $ref: '#/components/parameters/Offset'
        - $ref: '#/components/parameters/SinceBackup'
        - $ref: '#/components/parameters/SkipLost'
      responses:
        '200':
          description: OK
          content: {application/vnd.custody.sparse: {}}
        default: {$ref: '#/components/responses/Error'}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A viewer's or an operator's token from the node's tokens_file}

  parameters:
    ServerName: {name: server, in: path, required: true, schema: {$ref: '#/components/schemas/Name'}}
    GroupName: {name: name, in: path, required: true, schema: {$ref: '#/components/schemas/Name'}}
    NodeName: {name: node, in: path, required: true, schema: {$ref: '#/components/schemas/Name'}}
    RequestId: {name: request_id, in: path, required: true, schema: {$ref: '#/components/schemas/RequestId'}}
    AttachedGroup: {name: group, in: query, schema: {$ref: '#/components/schemas/Name'}}
    SinceBackup:
      name: since
      in: query
      description: Another backup of the group in this region. The response covers every range that differs from it
      schema: {type: string}
    SkipLost:
      name: skip_lost
      in: query
      description: Sends a frame of type 5 for each lost block. Otherwise the first one ends the stream with an error
      schema: {type: boolean}
    CreatedBy: {name: created_by, in: query, description: Only the backups that this request ID made, schema: {type: string}}
    Cause: {name: cause, in: query, description: Only the backups of this cause. Scheduled points need it, schema: {type: string}}
    Empty: {name: empty, in: query, description: Only the backups that equal their fork, schema: {type: boolean}}
    BackupId: {name: id, in: path, required: true, schema: {type: string}}
    DiskName: {name: disk, in: path, required: true, schema: {$ref: '#/components/schemas/Name'}}
    AuditGroup: {name: group, in: query, schema: {type: string}}
    AuditActor: {name: actor, in: query, schema: {type: string}}
    AuditAction: {name: action, in: query, schema: {type: string}}
    AuditRequestId: {name: request_id, in: query, schema: {type: string}}
    ReportRequestId: {name: request_id, in: query, required: true, schema: {type: string}}
    AuditCursor: {name: cursor, in: query, schema: {type: integer, format: int64, minimum: 0}}
    SinceMillis: {name: since_millis, in: query, description: Inclusive, schema: {type: integer, format: int64}}
    UntilMillis: {name: until_millis, in: query, description: Exclusive, schema: {type: integer, format: int64}}
    DryRun: {name: dry_run, in: query, schema: {type: boolean, default: false}}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 10000, default: 100}}
    RemoveDisks:
      name: remove_disks
      in: query
      description: >-
        Remove the disks and servers that the file omits, and keep a backup for 24 hours. Repeat the request every second for
        each group whose change is stopping
      schema: {type: boolean, default: false}
    ForceCreation:
      name: force
      in: query
      description: Create a deleted group or a removed disk again although its former clients could reconnect
      schema: {type: boolean, default: false}
    DurationSeconds:
      name: duration_seconds
      in: query
      required: true
      schema: {type: integer, minimum: 1, maximum: 604800}
    ForceStop:
      name: force
      in: query
      description: Stop even if a group has fewer than three copies in sync
      schema: {type: boolean, default: false}
    ForceRemoval:
      name: force
      in: query
      description: Remove a ZooKeeper member even if one more failure then ends the quorum
      schema: {type: boolean, default: false}
    IgnoreMissing:
      name: ignore_missing
      in: query
      description: Skip unknown names, and allow an empty match
      schema: {type: boolean, default: false}
    WaitSeconds:
      name: wait_seconds
      in: query
      description: Answer when the job is finished, or after this time
      schema: {type: number, minimum: 0, maximum: 60, default: 0}
    Offset:
      name: offset
      in: query
      description: The first byte to send, to resume a download
      schema: {type: integer, format: int64, minimum: 0, default: 0}

  responses:
    Error:
      description: An error
      content: {application/json: {schema: {$ref: '#/components/schemas/ApiError'}}}

  schemas:
    Name: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}(\.drill)?$'}
    RequestId: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$'}
    AuditEvent:
      type: object
      properties:
        id: {type: string, description: An event that was recorded twice has the same id both times}
        time_millis: {type: integer, format: int64}
        actor: {type: string, description: "A token's name, or (automatic)"}
        action: {type: string}
        request_id: {type: string}
        group: {type: [string, 'null'], description: Null for an API request}
        outcome: {type: string, description: 'accepted, started, done, repeated, refused, failed, interrupted, or an error code'}
        detail: {type: string}
    AuditPage:
      type: object
      properties:
        region: {type: string}
        events: {type: array, items: {$ref: '#/components/schemas/AuditEvent'}}
        next_cursor: {type: [integer, 'null'], format: int64}
    ChangeCount:
      type: object
      properties:
        change_count: {type: integer}
    DeviceLogin:
      type: object
      properties:
        verification_uri: {type: string, description: Where the user confirms user_code}
        user_code: {type: string}
        device_code: {type: string}
        interval_seconds: {type: integer, description: The pause before each poll}
    LoginTokenRequest:
      type: object
      description: Exactly one key
      properties:
        device_code: {type: [string, 'null']}
        refresh_token: {type: [string, 'null']}
    LoginTokens:
      type: object
      properties:
        token: {type: [string, 'null'], description: 'The bearer token, or null until the user has confirmed. A renewal may return only refresh_token'}
        refresh_token: {type: [string, 'null']}
        lifetime_seconds: {type: integer}
        slow_down_seconds: {type: integer, description: Add it to the pause between polls}
    CallerView:
      type: object
      properties:
        name: {type: string}
        role: {type: string, enum: [viewer, operator]}
        groups: {type: array, items: {type: string}, description: 'The names, or prefixes followed by *, of the groups that it allows'}
    ApiError.Code:
      type: string
      enum: [invalid_request, unauthorized, forbidden, not_found, unknown_group, empty_selection, unknown_job, expired_job,
             unknown_backup, unknown_disk, request_id_conflict, not_paired, refused, superseded, request_too_large,
             internal_error, unavailable]
    ApplyResult.Change:
      type: string
      enum: [created, updated, unchanged, stopping, skipped, refused, failed]
    GroupSpec.RpoPolicy:
      type: string
      enum: [enforce, report, strict]
    GroupSpec.OnIsolation:
      description: With hold, a region that reaches neither its peer nor the witness acknowledges no write
      type: string
      enum: [continue, hold]
    WitnessChange:
      type: object
      required: [settings_version]
      properties:
        address: {type: [string, 'null'], description: The HOST:PORT at which this region reaches the witness; null removes it}
        settings_version: {type: integer, format: int64, description: Above that of both regions}
    WitnessStatus:
      type: object
      properties:
        address: {type: [string, 'null']}
        settings_version: {type: integer, format: int64, description: Equal in both regions once a change is complete}
        state: {$ref: '#/components/schemas/WitnessStatus.State'}
        revoked_region: {type: [string, 'null'], description: A region whose lease was revoked and that has not reached its peer since}
        problem: {type: [string, 'null'], description: Why the state is unreachable or refused; or no_quorum although ZooKeeper has one}
    WitnessStatus.State:
      type: string
      enum: [none, leased, awaiting_peer, unreachable, refused, no_quorum]
    SuspensionReason:
      description: Why a group's writes may pass its RPO. The suspension lasts until the group has caught up
      type: string
      enum: [cut, split, pause, seeding, reseed, peer_replaced, upgrade]
    WriteRestriction:
      description: Whether a group's writes are slowed (paced) or not acknowledged (held) in order to hold its RPO, or not acknowledged for lack of a lease (isolated)
      type: string
      enum: [none, paced, held, isolated]
    CustodyState:
      type: string
      enum: [active, standby, released]
    Protection:
      type: string
      enum: [protected, seeding, catching_up, resyncing, split, peer_unreachable, paused, standby_full, source_damaged, no_common_snapshot, unknown]
    Outcome:
      type: string
      enum: [queued, running, done, refused, interrupted, cancelled, failed]
    RefusalReason:
      type: string
      enum: [no_newer_custody, peer_unreachable, no_common_snapshot, epoch_changed, request_id_conflict,
             insufficient_space, already_standby, not_active, no_complete_snapshot, peer_active, resync_incomplete,
             final_snapshot_missing,
             stand_down_in_progress, invalid_spec_change, unknown_driver, server_cannot_start, group_is_drill, servers_not_running,
             not_standby, split_brain_risk, group_exists,
             restore_in_progress, unknown_backup, backup_held, backup_in_use, not_protected, takeover_pending,
             no_peer_copy, limit_exceeded, blocks_lost, no_recovery_point, ambiguous_recovery_point, not_quiesced, copy_in_progress, clients_attached]
    JobAction:
      type: string
      enum: [takeover, release, resync, reseed, failover, pause_mirror, resume_mirror, clear_attachments, start_servers, delete_group, start_drill,
             stop_drill, hold_backup, unhold_backup, delete_backup, copy_backup, restore_in_place, restore_as_group,
             keep_branch, create_backup]
    JobTarget:
      type: object
      additionalProperties: false
      properties:
        backup_id:
          description: Required for an action on a backup, whose group alone must be selected
          type: [string, 'null']
        new_group:
          description: The group that restore_as_group creates
          type: [string, 'null']
        start_servers:
          description: Whether the servers of a restored group or drill keep their drivers
          type: boolean
        require_peer_copy:
          description: Refuses delete_backup unless the peer region confirms that it keeps a complete copy
          type: boolean
        purge:
          description: Makes delete_group keep no backup of the final state
          type: boolean
        all_copies:
          description: >-
            For a request that is sent to both regions. A delete_backup is refused while the backup is being copied, and
            unless the peer answers that its copy is neither held nor in use. A hold_backup or unhold_backup also reaches
            the copy in the peer region, except that it ends no hold of that copy alone
          type: boolean
        restore_request_id:
          description: For copy_backup, the peer's restore_in_place that will follow. Both regions keep the backup for it
          type: [string, 'null']
        backup_in_peer:
          description: For restore_in_place, whether the job first has the peer copy the backup, if this region lacks it
          type: boolean
        allow_unreachable_peer:
          description: Lets restore_in_place start although the peer does not answer, and may have taken the group over
          type: boolean
        expire_after_seconds:
          description: For create_backup, the time after which the backup expires. Null keeps it until it is deleted
          type: [integer, 'null']
          format: int64
        local_only:
          description: Keeps create_backup from copying the backup to the peer region
          type: boolean
        hold_until_millis:
          description: Makes hold_backup hold all copies until this time. No request can end that hold earlier
          type: [integer, 'null']
          format: int64
        hold_seconds:
          description: Like hold_until_millis, as a duration from the request
          type: [integer, 'null']
          format: int64
        at: {oneOf: [{$ref: '#/components/schemas/JobTarget.PointTime'}, {type: 'null'}]}
        quiesce:
          description: Makes create_backup freeze the servers for the snapshot
          type: boolean
    JobTarget.PointTime:
      description: Makes a restore or start_drill use each group's newest recovery point at or before a time, in place of backup_id
      type: object
      additionalProperties: false
      required: [time_millis]
      properties:
        time_millis: {type: integer, format: int64}
        age_millis:
          description: The age from which time_millis was derived. A retry with the same age keeps the first submission's time
          type: [integer, 'null']
          format: int64
    ApiError:
      type: object
      properties:
        error: {$ref: '#/components/schemas/ApiError.Code'}
        message: {type: string}
    ApplyResult:
      type: object
      properties:
        region: {type: string}
        dry_run: {type: boolean}
        results: {type: array, items: {$ref: '#/components/schemas/ApplyResult.GroupChange'}}
        repeated: {description: 'In a dry run, whether the region has had this file under this request ID before', type: boolean}
    SpecDifference:
      type: object
      properties:
        key: {description: 'A key of the group file, such as servers[db].disks[data].size', type: string}
        old_value: {type: [string, 'null']}
        new_value: {type: [string, 'null']}
    ApplyResult.GroupChange:
      type: object
      properties:
        group: {type: string}
        change: {$ref: '#/components/schemas/ApplyResult.Change'}
        reason: {oneOf: [{$ref: '#/components/schemas/RefusalReason'}, {type: 'null'}]}
        message: {type: string}
        differences:
          description: The keys that an update changes
          type: array
          items: {$ref: '#/components/schemas/SpecDifference'}
        effects: {description: Those on disks and servers, type: array, items: {$ref: '#/components/schemas/SpecEffect'}}
        backup_id: {description: The backup that keeps the removed disks, type: [string, 'null']}
        point_effects: {description: The effects of the kind shorten_keep, type: array, items: {$ref: '#/components/schemas/SpecEffect'}}
    SpecEffect:
      type: object
      properties:
        kind: {$ref: '#/components/schemas/SpecEffect.Kind'}
        name: {description: A disk or a server or the former keep, type: string}
        detail: {type: string}
    SpecEffect.Kind:
      type: string
      enum: [remove_disk, copy_disk, restart_server, stop_server, shorten_keep]
    AttachmentList:
      type: object
      properties:
        region: {type: string}
        attachments: {type: array, items: {$ref: '#/components/schemas/AttachmentList.Entry'}}
        unreachable_nodes:
          description: The nodes that did not answer. The list is complete only if there are none
          type: array
          items: {type: string}
    AttachmentList.Entry:
      type: object
      properties:
        group: {type: string}
        disk: {type: string}
        region: {type: string}
        node: {type: string}
        client_address:
          description: HOST:PORT, or "local" for the node's Unix socket
          type: string
        writable:
          description: False for a backup's disk
          type: boolean
        managed:
          description: Whether the client identified itself as an instance of a managed server
          type: boolean
        export:
          description: GROUP/DISK, GROUP/DISK@EPOCH or backup:ID/DISK
          type: string
    BackupList:
      type: object
      properties:
        region: {type: string}
        backups: {type: array, items: {$ref: '#/components/schemas/BackupView'}}
        unavailable_groups: {type: array, items: {type: string}}
    BackupChanges:
      type: object
      properties:
        ranges: {type: array, items: {$ref: '#/components/schemas/BackupChanges.Range'}}
        next_offset_bytes:
          description: The offset of the next page; the disk's size on the last
          type: integer
          format: int64
    BackupChanges.Range:
      type: object
      properties:
        offset_bytes: {type: integer, format: int64}
        length_bytes: {type: integer, format: int64}
    BackupView:
      type: object
      properties:
        id: {type: string}
        group: {type: string}
        region: {type: string}
        epoch: {type: integer, format: int64}
        spanned_epochs: {type: array, items: {type: integer, format: int64}}
        fork_snapshot: {type: string, format: uuid}
        fork_time_millis: {description: 0 if the fork is the empty state before the first snapshot, type: integer, format: int64}
        seal_time_millis: {type: integer, format: int64}
        diverged_bytes:
          description: For a recovery point, an upper bound on the changes since the previous one that this region stores
          type: integer
          format: int64
        differing_bytes:
          description: Null until compared with the fork
          type: [integer, 'null']
          format: int64
        request_id: {type: string}
        operator: {type: string}
        spec: {$ref: '#/components/schemas/GroupSpec'}
        cause: {type: string, enum: [stand_down, restore_in_place, delete_group, peer_branch, manual, schedule, remove_disks, fork]}
        held: {type: boolean}
        stored_in:
          description: The region that holds this backup or copy
          type: string
        replaced_by:
          description: For cause restore_in_place, the backup that was restored, with which both sizes compare this one
          type: [string, 'null']
        expiry_time_millis:
          description: The earliest time of expiry. Null if the backup is held or does not expire
          type: [integer, 'null']
          format: int64
        lost_ranges:
          description: The first 32 ranges that a read has found lost in this region
          type: array
          items: {$ref: '#/components/schemas/LostRange'}
        empty:
          description: Whether the backup is known to equal its fork in disks and spec, and so holds nothing unique
          type: boolean
        group_labels:
          description: The labels that the backup's group has now, or had when it was deleted. A selector matches these
          type: object
          additionalProperties: {type: string}
        group_labels_estimated:
          description: Whether the group's last labels were not recorded. A selector then never deletes the backup
          type: boolean
        change_list:
          description: How closely this copy lists the backup's changes. A superset also holds the other side's ranges
          type: string
          enum: [exact, superset, whole_disks]
        fork_id:
          description: >-
            The ID under which the disks at the fork are shown, downloaded and restored like a backup. Null unless this
            copy retains them
          type: [string, 'null']
        held_until_millis:
          description: The earliest end of a hold that no request can end. Null without one
          type: [integer, 'null']
          format: int64
        group_deleted: {type: boolean, description: Whether the backup's group is known to be deleted. Any group of that name is then another}
        quiesced: {type: [boolean, 'null'], description: Whether all servers were frozen for this point. Null unless that was requested}
        deletion_pending: {type: boolean, description: Whether a request has deleted this copy of a scheduled point. It stays for 24 hours}
    LostRange:
      type: object
      properties:
        disk: {type: string}
        offset_bytes: {type: integer, format: int64}
        length_bytes: {type: integer, format: int64}
    GroupDetail:
      type: object
      properties:
        region: {type: string}
        group: {$ref: '#/components/schemas/GroupView'}
        spec: {oneOf: [{$ref: '#/components/schemas/GroupSpec'}, {type: 'null'}]}
        backups: {type: array, items: {$ref: '#/components/schemas/BackupView'}}
        backup_stored_bytes:
          description: For each backup ID, the part of stored_bytes that is kept for it. Backups can share blocks
          type: object
          additionalProperties: {type: integer, format: int64}
        repairs:
          description: One for each running replica that is not in sync. Empty while the group is unavailable
          type: array
          items: {$ref: '#/components/schemas/RepairProgress'}
    GroupDiff:
      type: object
      properties:
        region: {type: string}
        group: {type: string}
        fork_snapshot:
          description: Null without a common snapshot
          type: [string, 'null']
          format: uuid
        diverged_bytes: {type: integer, format: int64}
        differing_bytes: {type: integer, format: int64}
        disks: {type: array, items: {$ref: '#/components/schemas/GroupDiff.Disk'}}
    GroupDiff.Disk:
      type: object
      properties:
        name: {type: string}
        diverged_bytes: {type: integer, format: int64}
        differing_bytes: {type: integer, format: int64}
    ApplyRequest:
      description: A group file
      type: object
      additionalProperties: false
      required: [groups]
      properties:
        groups: {type: array, items: {$ref: '#/components/schemas/GroupFile.Group'}}
        confirmed_removals:
          description: By group name, the only disks that remove_disks may remove. If absent, it removes any that the file omits
          type: object
          additionalProperties: {type: array, items: {type: string}}
        expected_epochs:
          description: By group name, the epoch at which the group must be active in this region. Otherwise it is refused with epoch_changed
          type: object
          additionalProperties: {type: integer}
        pending_groups:
          description: Continues the request with this ID and these groups, for only the named ones, whose servers were stopping. It counts as no later change
          type: array
          items: {type: string}
    GroupFile.Group:
      type: object
      additionalProperties: false
      required: [name, servers]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        active_region:
          description: Required at creation, and ignored later
          type: string
        priority:
          description: 1 goes first; default 5
          type: integer
        rpo:
          description: From 1s to 24h; default 60s
          type: string
        rpo_policy: {$ref: '#/components/schemas/GroupSpec.RpoPolicy'}
        labels: {type: object, additionalProperties: {type: string}}
        servers: {type: array, items: {$ref: '#/components/schemas/GroupFile.Server'}}
        auto_takeover:
          description: The peer's silence after which the standby takes over, from 10s to 24h; default never
          type: string
        rpo_millis: {type: integer, format: int64, description: In place of rpo; a GroupSpec is therefore a valid group}
        auto_takeover_millis: {type: [integer, 'null'], format: int64, description: In place of auto_takeover}
        split_mirroring:
          description: Whether each side of a split, and each stand-down's backup, is also stored in the other region; default true
          type: boolean
        limits: {oneOf: [{$ref: '#/components/schemas/GroupFile.Limits'}, {type: 'null'}]}
        recovery_points: {type: array, maxItems: 8, items: {$ref: '#/components/schemas/GroupFile.Schedule'}}
        start_after:
          description: The groups whose servers must be ready before this group's start
          type: array
          maxItems: 32
          items: {type: string}
        on_isolation: {$ref: '#/components/schemas/GroupSpec.OnIsolation'}
    GroupFile.Limits:
      description: What all clients of the group together may read and write per second; default unlimited
      type: object
      additionalProperties: false
      properties:
        iops: {type: [integer, 'null'], format: int64, minimum: 1}
        bandwidth: {type: string, description: A size of at least 1MB}
        bandwidth_bytes: {type: [integer, 'null'], format: int64, description: In place of bandwidth}
    GroupFile.Schedule:
      description: Retains one recovery point of each period; default none
      type: object
      additionalProperties: false
      properties:
        every: {type: string, description: A duration of at least 5s}
        keep: {type: string, description: A duration of at least every}
        every_millis: {type: integer, format: int64, description: In place of every}
        keep_millis: {type: integer, format: int64, description: In place of keep}
        quiesce: {type: boolean, description: Freezes the servers for the first point of each period}
    GroupFile.Server:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        boot_order: {type: integer}
        driver: {type: [string, 'null']}
        parameters: {type: object, additionalProperties: {type: string}}
        hosts:
          description: Node name by region
          type: object
          additionalProperties: {type: string}
        disks: {type: array, items: {$ref: '#/components/schemas/GroupFile.Disk'}}
    GroupFile.Disk:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        size:
          description: A multiple of 512 bytes, such as 64GiB
          type: string
        size_bytes: {type: integer, format: int64, description: In place of size}
        from: {type: string, description: 'The initial content, as backup:ID/DISK or fork:ID/DISK. Ignored once the disk exists'}
    GroupHistory:
      type: object
      properties:
        region: {type: string}
        group: {type: string}
        events: {type: array, items: {$ref: '#/components/schemas/GroupHistory.Event'}}
    GroupHistory.Event:
      type: object
      properties:
        action: {type: string}
        epoch: {type: integer, format: int64}
        time_millis: {type: integer, format: int64}
        request_id: {type: string}
        operator: {type: string}
        detail: {description: 'For change_spec, each changed key with its old and new values; otherwise empty', type: string}
    GroupList:
      type: object
      properties:
        region: {type: string}
        groups: {type: array, items: {$ref: '#/components/schemas/GroupView'}}
        link_bytes_per_second:
          description: The ceiling at which this region sends to the other; null if no group answered
          type: [integer, 'null']
          format: int64
        thinned_deleted_groups:
          type: [array, 'null']
          items: {type: string}
          description: As in RegionStatus. Only GET /groups has it; null otherwise, and from a release before 0.5.0
    GroupSelection:
      type: object
      additionalProperties: false
      properties:
        names: {type: array, items: {type: string}}
        selector:
          description: Labels that must all be present
          type: object
          additionalProperties: {type: string}
        split:
          description: Only groups with split_brain_risk
          type: boolean
        all:
          description: Excludes the other criteria
          type: boolean
    GroupView:
      type: object
      properties:
        name: {type: string}
        primary: {type: [string, 'null']}
        replicas: {type: array, items: {type: string}}
        in_sync_replicas: {type: array, items: {type: string}}
        term: {type: integer, format: int64}
        status:
          description: Null if the group's primary did not answer
          oneOf: [{$ref: '#/components/schemas/GroupView.Status'}, {type: 'null'}]
    GroupView.Status:
      type: object
      properties:
        state: {$ref: '#/components/schemas/CustodyState'}
        epoch: {type: integer, format: int64}
        split_brain_risk: {type: boolean}
        protection: {$ref: '#/components/schemas/Protection'}
        stall: {oneOf: [{$ref: '#/components/schemas/Stall'}, {type: 'null'}]}
        lag_seconds:
          description: Null on a standby, and while it is unknown
          type: [number, 'null']
        age_seconds:
          description: Null on a standby, and while it is unknown
          type: [number, 'null']
        write_restriction: {$ref: '#/components/schemas/WriteRestriction'}
        rpo_suspension:
          description: Null while the RPO is held, on a standby, for a drill, and under the policy report
          oneOf: [{$ref: '#/components/schemas/SuspensionReason'}, {type: 'null'}]
        diverged_bytes: {type: integer, format: int64}
        diverged_data_bytes:
          description: The part of diverged_bytes that is not zeroed or trimmed, and so needs space and link time
          type: integer
          format: int64
        remaining_bytes: {type: integer, format: int64}
        fork_snapshot: {type: [string, 'null'], format: uuid}
        peer: {oneOf: [{$ref: '#/components/schemas/GroupView.Peer'}, {type: 'null'}]}
        priority: {type: [integer, 'null']}
        labels: {type: object, additionalProperties: {type: string}}
        running_servers: {type: array, items: {type: string}}
        servers_not_running: {type: array, items: {$ref: '#/components/schemas/ServerCondition'}}
        client_entries: {oneOf: [{$ref: '#/components/schemas/ClientEntries'}, {type: 'null'}]}
        fork_time_millis: {type: [integer, 'null'], format: int64}
        last_write_time_millis:
          description: Null if there has been no write since the group was created or the region was last standby
          type: [integer, 'null']
          format: int64
        peer_branch: {oneOf: [{$ref: '#/components/schemas/PeerBranchStatus'}, {type: 'null'}]}
        stored_bytes:
          description: An estimate of the blocks in one replica, with backups and overwritten blocks that are not yet freed
          type: integer
          format: int64
        deleted:
          description: This side holds a deletion, and has no disks. If it survives a resync, the group is deleted in both regions
          type: [boolean, 'null']
        recovery_points: {oneOf: [{$ref: '#/components/schemas/RecoveryPointStatus'}, {type: 'null'}]}
        rates: {oneOf: [{$ref: '#/components/schemas/RequestRates'}, {type: 'null'}]}
    RequestRates:
      description: The reads and writes of the group's live disks in this region, as the mean of the last 10 s
      type: object
      properties:
        requests_per_second: {type: number}
        bytes_per_second: {type: integer, format: int64}
        latency_seconds: {description: The mean time from the arrival at the primary to its reply, type: number}
    RepairProgress:
      type: object
      properties:
        node: {type: string}
        phase: {$ref: '#/components/schemas/RepairProgress.Phase'}
        copied_bytes: {type: integer, format: int64}
        remaining_bytes: {description: 'An estimate, without future writes', type: integer, format: int64}
        bytes_per_second: {description: The mean of the last 10 s, type: integer, format: int64}
        remaining_seconds: {description: Null while nothing arrives, type: [number, 'null']}
        may_hold_lost_block:
          description: The replica is not replaced, because it may have the only intact copy of a block
          type: boolean
    RepairProgress.Phase:
      type: string
      enum: [waiting_for_space, queued, copying, catching_up]
    PeerBranchStatus:
      description: How much of each side of a split the other region holds. The sizes are upper bounds
      type: object
      properties:
        age_seconds:
          description: The age of this region's oldest write that the peer lacks; 0 if it lacks none, and null if unknown
          type: [number, 'null']
        mirrored_bytes: {description: This region's changes since the fork that the peer holds, type: integer, format: int64}
        remaining_bytes: {description: This region's changes that the peer lacks, type: integer, format: int64}
        held_bytes: {description: The peer's changes that this region holds, type: integer, format: int64}
        held_snapshot_time_millis:
          description: When the peer took the newest complete snapshot of those; null without one
          type: [integer, 'null']
          format: int64
    ClientEntries:
      type: object
      description: Names the NBD clients that may reconnect, up to five of each kind. The job `clear_attachments` removes their entries.
      properties:
        stale:
          type: [string, 'null']
          description: The clients from before the disks' content was replaced. `GROUP/DISK` refuses writes unless this is null.
        current:
          type: [string, 'null']
          description: The clients of `GROUP/DISK` that have attached since then and not sent `NBD_CMD_DISC`.
        fenced:
          type: [string, 'null']
          description: The other clients whose writes are refused, each with the reason.
    ServerCondition:
      description: Why a managed server of an active group is not confirmed as running
      type: object
      properties:
        name: {type: string}
        host: {type: string}
        state: {$ref: '#/components/schemas/ServerCondition.State'}
        message: {type: string}
    ServerLogs:
      type: object
      properties:
        output: {type: string}
        serial_console: {type: string}
    ServerList:
      type: object
      properties:
        region: {type: string}
        servers: {type: array, items: {$ref: '#/components/schemas/ServerStatus'}}
        unavailable_groups: {type: array, items: {type: string}}
    ServerStatus:
      description: An external server has no driver, host or condition. A managed server without a condition is running.
      type: object
      properties:
        group: {type: string}
        name: {type: string}
        driver: {type: [string, 'null']}
        host: {type: [string, 'null']}
        condition: {oneOf: [{$ref: '#/components/schemas/ServerCondition'}, {type: 'null'}]}
        handover: {oneOf: [{$ref: '#/components/schemas/HandoverStatus'}, {type: 'null'}]}
        killed_by_restart: {type: boolean, description: The handover is a restart that killed the previous instance after stop_grace}
    HandoverStatus:
      description: A server's latest handover, migration or restart
      type: object
      properties:
        request_id: {type: string}
        kind: {$ref: '#/components/schemas/HandoverStatus.Kind'}
        to_node: {type: string}
        phase: {$ref: '#/components/schemas/HandoverStatus.Phase'}
        reason: {type: string, description: Why it was cancelled}
    HandoverStatus.Kind:
      type: string
      enum: [external, live, restart]
    HandoverStatus.Phase:
      type: string
      enum: [pending, completed, cancelled]
    ServerAction:
      type: string
      enum: [declare_handover, complete_handover, cancel_handover, migrate, restart]
    ServerChangeRequest:
      type: object
      additionalProperties: false
      required: [request_id, action]
      properties:
        request_id: {type: string, description: A repetition of the server's latest request changes nothing}
        action: {$ref: '#/components/schemas/ServerAction'}
        to_node: {type: [string, 'null'], description: Required by declare_handover and migrate}
        instance_number:
          type: [integer, 'null']
          format: int64
          description: For declare_handover, the instance number in the target's export names. Only that instance is admitted
        if_detached:
          type: boolean
          description: Refuses complete_handover while any other connection could write, and cancel_handover while the target is attached
    ServerChangeView:
      type: object
      properties:
        dry_run: {type: boolean}
        server: {$ref: '#/components/schemas/ServerStatus'}
    RpoHistoryList:
      type: object
      properties:
        region: {type: string}
        time_millis: {type: integer, format: int64}
        groups: {type: array, items: {$ref: '#/components/schemas/RpoHistoryList.Entry'}}
        unavailable_groups: {type: array, items: {type: string}}
    RpoHistoryList.Entry:
      type: object
      properties:
        group: {type: string}
        rpo_millis: {type: [integer, 'null'], format: int64}
        history: {$ref: '#/components/schemas/RpoHistory'}
        incarnation: {description: Tells the successive groups of one name apart, type: integer, format: int64}
        labels: {type: [object, 'null'], additionalProperties: {type: string}}
        former_groups: {type: array, items: {$ref: '#/components/schemas/RpoHistoryList.FormerGroup'}}
    RpoHistoryList.FormerGroup:
      description: A deleted group whose name has been used again
      type: object
      properties:
        incarnation: {type: integer, format: int64}
        labels: {description: Null if they are no longer known, type: [object, 'null'], additionalProperties: {type: string}}
        history: {$ref: '#/components/schemas/RpoHistory'}
    RpoHistory:
      description: The group was within its RPO in the recorded periods, except during the breaches
      type: object
      properties:
        recorded: {type: array, items: {$ref: '#/components/schemas/RpoHistory.Period'}}
        breaches: {type: array, items: {$ref: '#/components/schemas/RpoHistory.Breach'}}
        lag: {type: array, items: {$ref: '#/components/schemas/RpoHistory.LagSeries'}}
    RpoHistory.Period:
      type: object
      properties:
        start_millis: {type: integer, format: int64}
        end_millis: {type: integer, format: int64}
        rpo_millis: {description: The RPO that applied; null for a period from before the upgrade to 0.5.0, type: [integer, 'null'], format: int64}
        incarnation: {type: [integer, 'null'], format: int64}
    RpoHistory.Breach:
      description: With a `merged_count` above 1, it stands for that many breaches and the times between them
      type: object
      properties:
        start_millis: {type: integer, format: int64}
        end_millis: {type: integer, format: int64}
        max_age_millis: {type: integer, format: int64}
        rpo_millis: {type: integer, format: int64}
        causes: {type: array, items: {$ref: '#/components/schemas/RpoHistory.Cause'}}
        merged_count: {type: integer}
    RpoHistory.Cause:
      type: string
      enum: [peer_unreachable, split, resyncing, seeding, paused, standby_full, source_damaged, no_common_snapshot, unavailable, slow_transfer]
    RpoHistory.LagSeries:
      description: The highest age of an unmirrored write in consecutive buckets, up to the last that is not 0
      type: object
      properties:
        bucket_millis: {type: integer, format: int64}
        max_bucket_count: {type: integer}
        start_millis: {type: integer, format: int64}
        max_ages_millis: {type: array, items: {type: integer, format: int64}}
    TimelineList:
      type: object
      properties:
        region: {type: string}
        groups: {type: array, items: {$ref: '#/components/schemas/TimelineList.Entry'}}
        unavailable_groups: {type: array, items: {type: string}}
    TimelineList.Entry:
      type: object
      properties:
        group: {type: string}
        timeline: {$ref: '#/components/schemas/RecoveryTimeline'}
    RecoveryTimeline:
      description: A time is null for a step that has not happened in this region
      type: object
      properties:
        request_id: {type: string}
        epoch: {type: integer, format: int64}
        job_dependencies: {type: array, items: {type: string}}
        snapshot_age_millis: {type: [integer, 'null'], format: int64}
        stop_millis: {type: [integer, 'null'], format: int64}
        release_millis: {type: [integer, 'null'], format: int64}
        active_millis: {type: [integer, 'null'], format: int64}
        startup: {$ref: '#/components/schemas/RecoveryTimeline.Startup'}
    RecoveryTimeline.Startup:
      type: object
      properties:
        start_millis: {type: [integer, 'null'], format: int64}
        ready_millis: {type: [integer, 'null'], format: int64}
        pending_hooks: {type: array, items: {type: string}}
        notes: {type: array, items: {type: string}}
        hosts_digest: {type: [string, 'null'], format: uuid}
    ServerCondition.State:
      type: string
      enum: [pending, failed, crashed, paused, stopped, unknown, waiting, blocked]
    GroupView.Peer:
      type: object
      properties:
        reachable: {type: boolean}
        state: {$ref: '#/components/schemas/CustodyState'}
        epoch: {type: integer, format: int64}
        protection: {$ref: '#/components/schemas/Protection'}
        takeover_loss_seconds:
          description: The span of writes that a takeover may lose, if the witness has lost the peer and this span prevents an automatic takeover
          type: [number, 'null']
    JobList:
      type: object
      properties:
        region: {type: string}
        jobs: {type: array, items: {$ref: '#/components/schemas/JobList.Summary'}}
    JobList.Summary:
      type: object
      properties:
        request_id: {type: string}
        action: {$ref: '#/components/schemas/JobAction'}
        operator: {type: string}
        submit_time_millis: {type: integer, format: int64}
        finished: {type: boolean}
        group_count: {type: integer}
        group_count_by_outcome: {type: object, additionalProperties: {type: integer}}
        state: {$ref: '#/components/schemas/JobState'}
        plan_group_count: {type: [integer, 'null']}
        unprotected_group_count_by_reason: {type: object, additionalProperties: {type: integer}}
        needs_peer_part: {type: boolean}
    JobState:
      description: >-
        A job is running while a group is queued or running, or has stood down and is not yet protected. It is done if
        every group is done and, in a resync, has been protected since. Otherwise it has ended incomplete
      type: string
      enum: [running, done, incomplete]
    Reprotection:
      description: >-
        How far a group is from protection after its stand-down. Blocked: the mirror is paused, the standby is full or the
        source is damaged. Unknown: the primary did not answer, or was not asked, as in a POST or a long poll. Superseded:
        custody changed again before the region had recorded protection
      type: string
      enum: [resyncing, catching_up, peer_unreachable, blocked, unknown, protected, superseded]
    JobRequest:
      type: object
      additionalProperties: false
      required: [request_id, action]
      properties:
        request_id: {$ref: '#/components/schemas/RequestId'}
        action: {$ref: '#/components/schemas/JobAction'}
        groups: {oneOf: [{$ref: '#/components/schemas/GroupSelection'}, {type: 'null'}]}
        force:
          description: For a takeover, or for a restore, a drill or a failover that is to ignore clients, or for `start_servers` that is to ignore `start_after`
          type: boolean
        dry_run:
          description: Stores nothing; done means that the group would accept
          type: boolean
        client_user: {type: [string, 'null'], description: The login that the client claims; only the audit trail keeps it}
        attempt:
          description: Retries the interrupted groups, and those with a retryable refusal, if it is absent or exceeds the job's attempt
          type: integer
        target: {$ref: '#/components/schemas/JobTarget'}
        priority:
          description: For a resync or reseed, the link priority in place of each group's own. A known job keeps the one that it has
          type: [integer, 'null']
        plan:
          description: >-
            In place of groups. Send the same rows to both regions as resync. Each stores its takeovers as job
            ID:takeover and its stand-downs as job ID, and finishes them without the client
          type: [array, 'null']
          items: {$ref: '#/components/schemas/PlanRow'}
        backups: {$ref: '#/components/schemas/BackupSelection'}
        confirmed_groups:
          description: >-
            With groups. A new job takes only these of the selected groups, and refuses with epoch_changed one whose
            epoch in this region differs from the value, unless that is null. A known job ignores it
          type: [object, 'null']
          additionalProperties: {type: [integer, 'null'], format: int64}
        peer_epochs:
          description: >-
            With groups, for a resync or reseed. The peer region's epoch of each group, as the client has seen it. A new
            job refuses with epoch_changed a group whose peer has another. A known job ignores it
          type: [object, 'null']
          additionalProperties: {type: integer, format: int64}
        confirmed_messages:
          description: >-
            For clear_attachments and restore_in_place. The message of each group's dry run, as the operator has seen it. A new
            job refuses a group with clients_attached if it would clear other entries, with no_recovery_point if target.at selects
            another point, and with invalid_spec_change if it would change other disks or servers. It has no effect during an upgrade from 0.4.0
          type: [object, 'null']
          additionalProperties: {type: string}
    BackupSelection:
      type: object
      additionalProperties: false
      description: >-
        In place of groups and target.backup_id, for hold_backup, unhold_backup, copy_backup and delete_backup. The job
        has one result for each backup that this region stores and that satisfies all the given criteria, and may be empty
      properties:
        ids: {type: array, items: {type: string}}
        created_by: {type: [string, 'null'], description: The request ID that made the backups}
        selector:
          description: Labels that the group has now, or had when it was deleted
          type: object
          additionalProperties: {type: string}
        empty: {type: boolean, description: Only the backups that equal their fork in disks and spec}
        cause:
          description: Only the backups of this cause. Without it, scheduled points match only by ID
          type: [string, 'null']
          enum: [stand_down, restore_in_place, delete_group, peer_branch, manual, schedule, remove_disks, null]
        confirmed_ids:
          description: If not null, a new job acts on exactly these backups, and any other match fails unchanged
          type: [array, 'null']
          items: {type: string}
    PlanRow:
      type: object
      additionalProperties: false
      required: [group, keep, regions]
      properties:
        group: {$ref: '#/components/schemas/Name'}
        keep: {type: string, description: The surviving region}
        regions:
          description: Both regions' custody when the survivor was chosen. The row is refused if either has changed
          type: object
          additionalProperties: {$ref: '#/components/schemas/PlannedCustody.Side'}
    PlannedCustody.Side:
      type: object
      additionalProperties: false
      required: [state, epoch]
      properties:
        state: {$ref: '#/components/schemas/CustodyState'}
        epoch: {type: integer, format: int64}
    JobPriorityRequest:
      type: object
      additionalProperties: false
      description: Either priority or reset
      properties:
        priority: {type: [integer, 'null'], minimum: 1, maximum: 1000000, description: 1 goes first}
        reset: {type: boolean, description: Removes the priorities of the given groups or else all that the job has}
        groups:
          description: Groups of this region's job, whose priority overrides the job's. Absent for the whole job
          type: [array, 'null']
          items: {$ref: '#/components/schemas/Name'}
    JobProgress:
      type: object
      description: Covers the groups that are queued, running or done. Rates cover the last 1 to 30 seconds
      properties:
        request_id: {type: string}
        priority: {type: [integer, 'null'], description: Null if each group has its own}
        group_count: {type: integer}
        completed_group_count: {type: integer, description: The groups that hold the survivor's delta}
        unavailable_group_count: {type: integer, description: The groups that did not answer; they count with their last answer of the past 30 seconds}
        total_bytes: {type: integer, format: int64, description: Uncompressed; an upper bound until all groups are complete}
        transferred_bytes: {type: integer, format: int64}
        bytes_per_second: {type: integer, format: int64}
        link_bytes_per_second: {type: integer, format: int64, description: After compression}
        link_utilization: {type: number, description: That rate as a fraction of link_rate}
        remaining_seconds: {type: [number, 'null'], description: The likely time until the last group is protected. Null without a steady rate; while a group is stalled or cut off or has never answered; and if group_count is 0}
        min_remaining_seconds: {type: [number, 'null'], description: The lower end of the expected range. Null if remaining_seconds is}
        max_remaining_seconds: {type: [number, 'null'], description: Its upper end}
        excluded_group_count: {type: integer, description: The job's other groups; they ended without standing down}
        peer_unreachable_group_count: {type: integer, description: The unprotected groups that cannot reach the survivor}
        stalled_groups: {type: array, items: {type: string}, description: The groups that are blocked or have stored nothing for 5 seconds although they do not wait for the link}
        priority_by_group: {type: object, additionalProperties: {type: integer}}
    JobView:
      type: object
      properties:
        request_id: {type: string}
        region: {type: string}
        action: {$ref: '#/components/schemas/JobAction'}
        force: {type: boolean}
        dry_run: {type: boolean}
        operator: {type: string}
        submit_time_millis: {type: integer, format: int64}
        attempt: {type: integer}
        finished:
          description: No group is queued or running
          type: boolean
        results: {type: array, items: {$ref: '#/components/schemas/JobView.Result'}}
        state: {$ref: '#/components/schemas/JobState'}
        plan_group_count:
          description: The rows of the whole plan, in both regions. Null unless the job applies a plan
          type: [integer, 'null']
        unprotected_groups:
          description: The groups that the job has stood down and that have not been protected since
          type: object
          additionalProperties: {$ref: '#/components/schemas/Reprotection'}
        new_group: {type: [string, 'null'], description: The group that restore_as_group creates}
        needs_peer_part:
          description: Whether the request is complete only with a job of the same ID in the other region, as for a flagged group's pause. False for a plan
          type: boolean
    JobView.Result:
      type: object
      properties:
        group: {type: string}
        outcome: {$ref: '#/components/schemas/Outcome'}
        reason: {oneOf: [{$ref: '#/components/schemas/RefusalReason'}, {type: 'null'}]}
        backup_id: {type: [string, 'null']}
        epoch: {type: [integer, 'null'], format: int64}
        message: {type: string}
        downtime_seconds:
          description: Of a failover that is done, from the order to stop the servers until they were ready in the peer
          type: [number, 'null']
    GroupRecoveryRequest:
      type: object
      additionalProperties: false
      required: [groups, lost_nodes]
      properties:
        groups: {type: array, items: {$ref: '#/components/schemas/Name'}}
        lost_nodes: {type: array, items: {$ref: '#/components/schemas/Name'}, description: Empty only if all groups are in unlisted_copies}
        accept_data_loss: {type: boolean, default: false}
        confirmed_risks:
          description: >-
            The message of each group, as a dry run gave it. With this key, a group that risks data loss is refused
            unless it is listed with its present message
          type: [object, 'null']
          additionalProperties: {type: string}
    GroupRecoveryView:
      type: object
      properties:
        dry_run: {type: boolean}
        results: {type: array, items: {$ref: '#/components/schemas/GroupRecoveryView.Result'}}
        allows_group_creation: {type: boolean, description: Whether a recovered region without groups stops waiting for the lost nodes}
    GroupRecoveryView.Result:
      type: object
      properties:
        group: {type: string}
        outcome: {$ref: '#/components/schemas/Outcome'}
        risks_data_loss: {type: boolean}
        message: {type: string}
    RegionRecoveryRequest:
      type: object
      additionalProperties: false
      required: [region, lost_members]
      properties:
        region: {$ref: '#/components/schemas/Name'}
        lost_members: {type: array, items: {$ref: '#/components/schemas/Name'}}
        nodes:
          description: Nodes that the recovered configuration may lack. The request confirms that the region has no other
          type: [array, 'null']
          items: {$ref: '#/components/schemas/Name'}
        confirmed_risk:
          description: The message of a dry run. With this key, the recovery is refused if the present message differs
          type: [string, 'null']
    RegionStopView:
      type: object
      properties:
        dry_run: {type: boolean}
        nodes: {type: array, items: {type: string}, description: Those that were running}
        message: {type: string}
    RegionRecoveryView:
      type: object
      properties:
        dry_run: {type: boolean}
        lost_members: {type: array, items: {type: string}}
        message: {type: string}
    NodeChangeView:
      type: object
      properties:
        dry_run: {type: boolean}
        node: {type: string}
        draining: {type: boolean}
        replica_count: {type: integer}
        message: {type: string}
    Stall:
      description: Commits or a transfer without progress for at least 10 s. Waiting for link credit does not count.
      type: object
      properties:
        kind: {$ref: '#/components/schemas/Stall.Kind'}
        seconds: {type: number}
    Stall.Kind:
      type: string
      enum: [commit, transfer]
    EnsembleHealth:
      type: object
      properties:
        cache_age_seconds:
          description: Null while the answering node reaches a ZooKeeper quorum; otherwise the age of its nodes and placements
          type: [number, 'null']
        members: {type: array, items: {$ref: '#/components/schemas/EnsembleHealth.Member'}}
    EnsembleHealth.Member:
      type: object
      properties:
        name: {type: string}
        state: {$ref: '#/components/schemas/EnsembleHealth.MemberState'}
    EnsembleHealth.MemberState:
      type: string
      enum: [serving, electing, unreachable]
    NodeState:
      type: string
      enum: [up, down, unknown]
    RegionStatus.Seeding:
      description: The sending groups that are seeding or catching_up
      type: object
      properties:
        group_count: {type: integer}
        remaining_bytes: {type: integer, format: int64}
        remaining_seconds: {type: number, description: 'At the whole link_rate, uncompressed'}
    MissingReplica:
      description: A group with fewer in-sync copies on running nodes than replicas. It may be a drill or a deleted group.
      type: object
      properties:
        group: {type: string}
        in_sync_count: {type: integer}
        out_of_sync_nodes: {type: array, items: {type: string}, description: Its replicas that are down or catching up or being rebuilt}
        repairs:
          description: Those of its running replicas; empty if its primary did not answer
          type: array
          items: {$ref: '#/components/schemas/RepairProgress'}
    CapacityReport:
      type: object
      properties:
        region: {type: string}
        used_bytes: {type: integer, format: int64}
        free_bytes: {type: integer, format: int64}
        history_seconds: {description: 'The period from which the growth is computed, of at most 7 days', type: integer, format: int64}
        growth_bytes_per_day: {description: Null with less than an hour of history, type: [integer, 'null'], format: int64}
        days_left: {description: Null unless the used space grows, type: [number, 'null']}
        fullest_node: {type: [string, 'null']}
        fullest_node_used_percent: {type: [number, 'null']}
        down_nodes: {description: 'The storage nodes whose space is unknown, and in neither sum', type: array, items: {type: string}}
        draining_nodes: {description: The running storage nodes whose free space is not counted, type: array, items: {type: string}}
    NodeSpace:
      description: The volume that holds a node's data directory, to within 0.5% of its size
      type: object
      properties:
        used_bytes: {type: integer, format: int64}
        free_bytes: {type: integer, format: int64, description: It includes the node's reserve}
    NodeList:
      type: object
      properties:
        region: {type: string}
        ensemble: {$ref: '#/components/schemas/EnsembleHealth'}
        witness: {$ref: '#/components/schemas/WitnessStatus'}
        nodes: {type: array, items: {$ref: '#/components/schemas/NodeList.NodeView'}}
        missing_replicas: {type: array, items: {$ref: '#/components/schemas/MissingReplica'}}
    NodeList.NodeView:
      type: object
      properties:
        name: {type: string}
        rack: {type: [string, 'null']}
        state: {$ref: '#/components/schemas/NodeState'}
        live: {type: boolean, description: Whether the state is up}
        storage: {type: boolean}
        draining: {type: boolean}
        failing_disk: {type: boolean, description: The node's syncs have taken over 1 s and ten times its peers' for 30 s}
        maintenance_end_millis: {type: [integer, 'null'], format: int64, description: Null unless the node is in maintenance}
        space: {oneOf: [{$ref: '#/components/schemas/NodeSpace'}, {type: 'null'}], description: Null unless the node is up}
        controller: {type: boolean}
        api_url: {type: string}
        nbd_url: {type: string}
        replica_count: {type: integer}
        primary_count: {type: integer}
    PairRequest:
      type: object
      additionalProperties: false
      required: [name, region_id, link_addresses]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        region_id: {type: string, format: uuid}
        link_addresses: {type: object, additionalProperties: {type: string}}
        api_addresses:
          description: If absent, they are learnt across the link
          type: [array, 'null']
          items: {type: string}
        feature_level: {type: [integer, 'null'], description: If absent it is 1. A replacement needs at least this region's level}
        replace:
          description: >-
            Adopt a new region of the same name in place of the stored peer. This region cannot inspect the new one, so
            check first that it is unpaired, or lists the stored peer in its predecessor_ids
          type: boolean
        replaced_region_ids:
          description: Those of the other region. Epochs start 1,000 higher for each. If absent, they are learnt across the link
          type: [array, 'null']
          items: {type: string, format: uuid}
    PinRequest:
      type: object
      additionalProperties: false
      properties:
        snapshot:
          description: Null for the standby's snapshot, as far as this region knows it
          type: [string, 'null']
          format: uuid
    PinnedSnapshot:
      type: object
      properties:
        snapshot:
          description: Null if the snapshot is not retained
          type: [string, 'null']
          format: uuid
        disks: {type: array, items: {$ref: '#/components/schemas/DiskSpec'}}
        replicas:
          description: The nodes that hold or should hold the group, whether or not they are in sync
          type: array
          items: {type: string}
    RebuildRequest:
      type: object
      additionalProperties: false
      required: [nodes]
      properties:
        nodes: {type: array, items: {$ref: '#/components/schemas/Name'}}
    RebuildView:
      type: object
      properties:
        dry_run: {type: boolean}
        group: {type: string}
        nodes: {type: array, items: {type: string}}
        source_nodes: {type: array, items: {type: string}}
    DigestRequest:
      type: object
      additionalProperties: false
      required: [snapshot, disk, offset, end_offset]
      properties:
        snapshot: {type: string, format: uuid}
        disk: {$ref: '#/components/schemas/Name'}
        offset: {type: integer, format: int64, multipleOf: 4096}
        end_offset: {type: integer, format: int64}
        node:
          description: The node whose in-sync replica is read. By default it is the primary
          type: [string, 'null']
    RangeDigest:
      type: object
      properties:
        sha256:
          description: Null if a block of the range is damaged, and no other replica can supply it
          type: [string, 'null']
        end_offset:
          description: The end of what was digested, which stops short after about 32 MiB of data
          type: integer
          format: int64
        data_bytes: {type: integer, format: int64}
        replica_id:
          description: Changes when the replica is rebuilt or reseeded, or a disk is removed; null from a release before 0.5.0
          type: [string, 'null']
    Health:
      type: object
      properties:
        healthy: {type: boolean}
    RestartReadiness:
      type: object
      properties:
        ready: {type: boolean}
        blockers: {type: array, items: {type: string}}
    Readiness:
      type: object
      properties:
        ready: {type: boolean}
    RegionStatus:
      type: object
      properties:
        region: {type: string}
        node: {type: string}
        peer_region: {type: [string, 'null']}
        controller: {type: [string, 'null']}
        ensemble: {$ref: '#/components/schemas/EnsembleHealth'}
        witness: {$ref: '#/components/schemas/WitnessStatus'}
        node_count: {type: integer}
        live_node_count: {type: integer}
        feature_level: {type: integer, description: The highest that all nodes of both regions support}
        nodes_by_version:
          type: object
          additionalProperties: {type: array, items: {type: string}}
          description: By the release that they last ran, which is "unknown" before 0.4.0
        space_by_node:
          type: object
          additionalProperties: {$ref: '#/components/schemas/NodeSpace'}
          description: Of the storage nodes that are up
        maintenance_end_millis_by_node: {type: object, additionalProperties: {type: integer, format: int64}}
        group_count: {type: integer}
        unavailable_group_count: {type: integer}
        missing_replicas: {type: array, items: {$ref: '#/components/schemas/MissingReplica'}}
        damaged_replicas:
          type: [object, 'null']
          additionalProperties: {type: array, items: {type: string}}
          description: By node, the groups whose replicas there are marked as damaged; null from a release before 0.5.0
        awaited_nodes: {type: array, items: {type: string}, description: The stopped or silent or emptied nodes for which unavailable groups wait}
        failing_disk_nodes: {type: array, items: {type: string}, description: The nodes that have failing_disk}
        kept_copies:
          type: object
          additionalProperties: {type: array, items: {type: string}}
          description: By node, the groups whose copies there may hold acknowledged writes that the group lacks
        unlisted_copies:
          type: object
          additionalProperties: {type: array, items: {type: string}}
          description: By node, the groups that it stores although the catalog has forgotten them. A copy without a name is id:UUID
        awaits_node_list: {type: boolean, description: Whether the groups wait until a region recovery confirms the list of nodes}
        replaced_by: {type: [string, 'null'], format: uuid, description: The region that the peer has adopted in place of this one}
        blocked_drains:
          type: object
          additionalProperties: {type: string}
          description: By draining node, why its remaining replicas cannot move, and the next step
        thinned_deleted_groups:
          type: [array, 'null']
          items: {type: string}
          description: The deleted groups whose recovery points were thinned in the last 24 hours; null from a release before 0.5.0
        split_group_count: {type: integer}
        group_count_by_stall: {type: object, additionalProperties: {type: integer}}
        seeding: {oneOf: [{$ref: '#/components/schemas/RegionStatus.Seeding'}, {type: 'null'}]}
        group_count_by_state: {type: object, additionalProperties: {type: integer}}
        group_count_by_protection: {type: object, additionalProperties: {type: integer}}
    RegionView:
      type: object
      properties:
        name: {type: string}
        region_id: {type: string, format: uuid}
        link_addresses: {type: object, additionalProperties: {type: string}}
        api_addresses: {type: array, items: {type: string}, description: The HOST:PORT of each node's API}
        peer_region: {type: [string, 'null']}
        issues_odd_epochs: {type: [boolean, 'null']}
        peer_api_addresses: {type: array, items: {type: string}, description: The peer's api_addresses when it was last heard}
        peer_region_id:
          description: A client must not take another region for the peer, whatever its name
          type: [string, 'null']
          format: uuid
        predecessor_ids:
          description: The regions that the peer had replaced when it was last heard
          type: array
          items: {type: string, format: uuid}
        version: {type: string, description: The answering node's release}
        feature_level: {type: integer, description: The highest that all the region's nodes support}
        replaced_region_ids:
          description: The regions that this one has given up
          type: array
          items: {type: string, format: uuid}
        peer_reachable: {type: boolean, description: Whether a node of the peer answers on the answering node's link}
        replaced_by: {type: [string, 'null'], format: uuid, description: The region that the peer has adopted in place of this one}
    GroupSpec:
      type: object
      properties:
        name: {type: string}
        priority: {type: integer}
        rpo_millis: {type: integer, format: int64}
        rpo_policy: {$ref: '#/components/schemas/GroupSpec.RpoPolicy'}
        labels: {type: object, additionalProperties: {type: string}}
        servers: {type: array, items: {$ref: '#/components/schemas/ServerSpec'}}
        auto_takeover_millis: {type: [integer, 'null'], format: int64}
        split_mirroring: {type: boolean}
        limits: {oneOf: [{$ref: '#/components/schemas/GroupSpec.Limits'}, {type: 'null'}]}
        recovery_points: {type: array, items: {$ref: '#/components/schemas/PointSchedule'}}
        start_after: {type: array, items: {type: string}}
        on_isolation: {$ref: '#/components/schemas/GroupSpec.OnIsolation'}
    GroupSpec.Limits:
      type: object
      properties:
        iops: {type: [integer, 'null'], format: int64}
        bandwidth_bytes: {type: [integer, 'null'], format: int64}
    PointSchedule:
      type: object
      properties:
        every_millis: {type: integer, format: int64}
        keep_millis: {type: integer, format: int64}
        quiesce: {type: boolean}
    RecoveryPointStatus:
      description: The scheduled points that the region stores of a group
      type: object
      properties:
        count: {type: integer}
        oldest_time_millis: {type: [integer, 'null'], format: int64, description: Among the points from which the disks descend}
        newest_time_millis: {type: [integer, 'null'], format: int64}
        uncopied_count: {type: integer, description: The points that wait for their copy to the peer region}
        condition: {type: string, enum: [ok, thinned, limit_exceeded, refusing_writes]}
    ServerSpec:
      type: object
      properties:
        name: {type: string}
        boot_order: {type: integer}
        driver: {type: [string, 'null']}
        parameters: {type: object, additionalProperties: {type: string}}
        hosts: {type: object, additionalProperties: {type: string}}
        disks: {type: array, items: {$ref: '#/components/schemas/DiskSpec'}}
    DiskSpec:
      type: object
      properties:
        name: {type: string}
        size_bytes: {type: integer, format: int64}
