# The input of `custody deployment generate`; see docs/operating/deployment.md.

# Any keys of the node configuration (docs/reference/configuration.md), for all nodes. A node can have its own `settings` too.
settings:
  link_rate: 10gbit

regions:
  north:
    # Optional: three or five nodes in different racks, by default five if there are five. The list cannot change later.
    zookeeper_members: [north-1, north-2, north-3]
    nodes:
      - {name: north-1, host: 10.1.0.1, rack: a}
      - {name: north-2, host: 10.1.0.2, rack: b}
      - {name: north-3, host: 10.1.0.3, rack: c}
      # A gateway on a compute host: it serves NBD and runs managed servers, and stores no replica.
      # - {name: north-hv1, host: 10.1.1.1, settings: {storage: false}}
  south:
    zookeeper_members: [south-1, south-2, south-3]
    nodes:
      - {name: south-1, host: 10.2.0.1, rack: a}
      - {name: south-2, host: 10.2.0.2, rack: b}
      - {name: south-3, host: 10.2.0.3, rack: c}

# Optional: a machine at a third site; see docs/operating/witness.md.
# witness: {host: 10.3.0.1}
