# The feature level

**Problem.** A node halts when it reads a log command or a stored field that it does not know. The formats page said not to write
one before every node reads it, but no node knew another's release. So each of the first three upgrades stopped whole regions.

## Who decides that all nodes are upgraded

| Option | Verdict |
|---|---|
| Each sender checks the version in its connections' handshakes | No. A log entry outlives the connection: a stopped replica reads it later, and so does the target of a rebuild |
| Each node takes the minimum over its cached registrations | No. The minimum can fall again when an old node is added, and a cache can lack that node |
| An operator's command raises the level | It allows a rollback after the last node's restart. But downgrades are not supported anyway, and a forgotten command would disable features without an error |
| **A stored level that rises by itself, and that a starting node must support** | Chosen |

## The race between a rise and a registration

An old node checks the level (1) and registers, while another node has listed the registrations without it and writes level 2.

- A transaction cannot be conditional on a znode's list of children, so checking each registration's version misses a new node.
- If every registration rewrote the region's state, the version of that znode would order both. But 160 nodes that start
  together would conflict with each other, up to 160 * 159 / 2 times.
- **Chosen:** a registration checks the state's version and writes `/nodes` unconditionally; a rise checks the version of `/nodes`
  and writes the state. Registrations do not conflict with each other, and one of a racing pair always fails. `FeatureLevelTest` runs both orders.

## One level or two

Formats that stay inside a region could use its own level, and only messages across the link the lower of both. But specs, backup labels
and snapshots cross the link and are stored there, so nearly every feature needs both regions. One number is harder to misuse.
The cost: if a region is lost in the middle of an upgrade, new features wait for its replacement.
The peer's level may be outdated, which is safe because it was once stored there and never falls.

## Details that reading the code showed

- The level is read from the state as an untyped tree before the state is decoded. Otherwise an old node would fail on a later
  field, with a stack trace in place of the two levels.
- The registration's two new fields are themselves unknown to 0.3.0, whose nodes decode every registration. One node of 0.4.0
  that started too early would halt the rest of its region, so it now waits until no node without a level has a session.

No feature is gated yet: all of 0.4.0 is level 1. [A rolling upgrade](upgrade-check-0.4.0.md) has been run only to a build that differs in its numbers.
