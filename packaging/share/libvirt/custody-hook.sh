#!/usr/bin/env bash
# Declares each incoming live migration to Custody. docs/operating/migration.md describes its installation.
# libvirt passes DOMAIN OPERATION SUB_OPERATION, and the domain's XML on standard input.
set -euo pipefail
usage_exit_code=2
refused_exit_code=3

[[ $2 == migrate || $2 == stopped ]] || exit 0

# Prints nothing for a domain without a server. Otherwise prints the server, and the instance number that all its disks share.
read_domain() {
  python3 -c '
import re, sys
from xml.etree import ElementTree

domain = ElementTree.parse(sys.stdin.buffer)
names = [(element.text or "").strip() for element in domain.iterfind("metadata//{urn:custody}*")]
if not names:
    sys.exit()
if len(names) > 1 or not re.fullmatch(r"[^/\s]+/[^/\s]+", names[0]):
    sys.exit(f"the metadata in the namespace urn:custody has names={names}, expected one GROUP/SERVER")
prefix = names[0].split("/")[0] + "/"
exports = [source.get("name", "") for source in domain.iterfind("devices/disk/source[@protocol=\"nbd\"]")]
numbers = {export.partition("@")[2].partition("/")[2] for export in exports if export.startswith(prefix)}
print(names[0], numbers.pop() if len(numbers) == 1 else "")
'
}

domain=$(read_domain)
[[ -n $domain ]] || exit 0
read -r server instance_number <<<"$domain"

# libvirt would take any output of a migrate hook for the domain's new XML.
exec >&2
set -a
# shellcheck source=/dev/null
source "${CUSTODY_HOOK_SETTINGS:-/etc/custody/libvirt-hook.conf}"
set +a

run_handover() {
  "${CUSTODY_COMMAND:-custody}" attachment handover --region "${CUSTODY_REGION:?}" --timeout 30s "$@" -- "$server"
}

# Omits the option in $1 if the command rejects it, as it does until both regions have been upgraded from 0.4.0.
run_handover_with_fallback() {
  local exit_code=0
  run_handover "$@" || exit_code=$?
  ((exit_code == usage_exit_code)) || return "$exit_code"
  run_handover "${@:2}"
}

if [[ $2 == migrate && -n $instance_number ]]; then
  run_handover_with_fallback --instance="$instance_number" --to-node "${CUSTODY_NODE:?}"
  exit
elif [[ $2 == migrate ]]; then
  run_handover --to-node "${CUSTODY_NODE:?}"
  exit
fi

# Two hosts can use one node, so only the open connections tell which side has stopped. If the target has, that cancels the handover.
# A hook that runs late finds the next handover, whose source is still attached.
exit_code=0
run_handover_with_fallback --if-detached --cancel --to-node "${CUSTODY_NODE:?}" || exit_code=$?
if ((exit_code == refused_exit_code)); then
  run_handover --complete --if-detached || (($? == refused_exit_code))
else
  exit "$exit_code"
fi
