#!/usr/bin/env bash
# Runs COMMAND in a new network namespace that has only a loopback interface, and whose routing rules it may change.
# Usage: scripts/run-in-private-network.sh COMMAND...
set -euo pipefail
if (($# < 1)); then
  echo "usage: $0 COMMAND..." >&2
  exit 2
fi
export PATH=$PATH:/usr/sbin:/sbin CUSTODY_PRIVATE_NETWORK=1

# The rule for local addresses normally comes first, where no other rule could drop their traffic.
exec unshare --map-root-user --net bash -ec '
  ip link set lo up
  ip rule add pref 100 lookup local
  ip rule delete pref 0
  exec "$@"' bash "$@"
