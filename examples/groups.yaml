groups:
  - name: orders
    active_region: north
    priority: 1
    labels: {tier: gold}
    servers:
      - name: db
        disks:
          - {name: db-data, size: 64GiB}
          - {name: db-log, size: 8GiB}
