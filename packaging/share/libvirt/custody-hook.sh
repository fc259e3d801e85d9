#!/usr/bin/env bash
# Declares each incoming live migration to Custody. docs/operating/migration.md describes its installation.
# libvirt passes DOMAIN OPERATION SUB_OPERATION, and the domain's XML on standard input.
set -euo pipefail
refused_exit_code=3

server=$(sed -n 's|.*<custody:server[^>]*>[[:space:]]*\([^<[:space:]]*\)[[:space:]]*</custody:server>.*|\1|p')
[[ -n $server && ($2 == migrate || $2 == stopped) ]] || exit 0

# libvirt would take any output of a migrate hook for the domain's new XML.
exec >&2
set -a
# shellcheck source=/dev/null
source "${CUSTODY_HOOK_SETTINGS:-/etc/custody/libvirt-hook.conf}"
set +a

run_handover() {
  "${CUSTODY_COMMAND:-custody}" attachment handover --region "${CUSTODY_REGION:?}" --timeout 30s "$@" -- "$server"
}

if [[ $2 == migrate ]]; then
  run_handover --to-node "${CUSTODY_NODE:?}"
  exit
fi

# The end of a pending target cancels the handover. If that is refused, this host was the source, or nothing is pending.
# A hook that runs late finds the next handover, whose source is still attached.
exit_code=0
run_handover --to-node "${CUSTODY_NODE:?}" --cancel || exit_code=$?
if ((exit_code == refused_exit_code)); then
  run_handover --complete --if-detached || (($? == refused_exit_code))
else
  exit "$exit_code"
fi
