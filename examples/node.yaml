# One node's configuration; docs/reference/configuration.md lists every key. Relative paths start at this file's directory.
# `custody deployment generate` writes such a file for each node.
name: north-1
region: north
rack: a
data_directory: /var/lib/custody
tokens_file: tokens.yaml
tls_directory: .
bind_host: 10.1.0.1
api_port: 7100
nbd_port: 10809
node_port: 7101
link_port: 7102
link_rate: 10gbit
zookeeper_members:
  - {name: north-1, host: 10.1.0.1, client_port: 7110, quorum_port: 7111, election_port: 7112, recovery_port: 7113}
  - {name: north-2, host: 10.1.0.2, client_port: 7110, quorum_port: 7111, election_port: 7112, recovery_port: 7113}
  - {name: north-3, host: 10.1.0.3, client_port: 7110, quorum_port: 7111, election_port: 7112, recovery_port: 7113}
drivers:
  postgres: {type: process, command: [/opt/freight/run-postgres, --foreground], stop_grace: 30s}
