#!/usr/bin/env bash
# Runs the storms of docs/reference/performance.md, and prints one line of JSON for each. Needs jq and tc.
# The clusters are under TMPDIR, and the largest takes about 80 GB. Each OPTION goes to `custody bench storm`.
# Usage: scripts/measure-storms.sh CASE[,CASE...] [OPTION...]
set -euo pipefail
root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")

groups='--groups 600 --disks-per-group 1 --loser-bytes 100MB'
servers='--write-rate 20MB --reference-duration 10s --write-sizes 4KiB,16KiB,64KiB,512KiB'
one_group='--groups 1 --loser-bytes 1MB --write-sizes 1MiB --no-split-mirroring'
incident='--groups 4000 --split 600 --disks 30000 --written-disks 1 --data fleet --survivor-bytes 4GB --loser-bytes 100MB
  --write-rate 5MB --unsplit-write-rate 5MB --link-rate 2gbit'
slow_node='--groups 600 --disks-per-group 1 --survivor-bytes 1GB --loser-bytes 30MB --write-sizes 64KiB --link-rate 10gbit
  --decision-delay 2500ms --slow-node-rate'
declare -A options_by_case=(
  [incident_cold]="$incident"
  [incident_warm]="$incident --warm-up-bytes 1GB"
  [postgres_2gbit]="$groups --data postgres --survivor-bytes 4GB --link-rate 2gbit"
  [postgres_10gbit]="$groups --data postgres --survivor-bytes 4GB --link-rate 10gbit"
  [sqlite_2gbit]="$groups --data sqlite --survivor-bytes 3500MB --link-rate 2gbit"
  [pages_10gbit]="$groups --data database --survivor-bytes 7GB --link-rate 10gbit --write-sizes 16KiB,64KiB,512KiB --no-split-mirroring"
  [servers_2gbit]="$groups $servers --survivor-bytes 3GB --link-rate 2gbit"
  [servers_10gbit]="$groups $servers --survivor-bytes 7GB --link-rate 10gbit"
  [lone_database]="--groups 1 --loser-bytes 1MB --data sqlite --survivor-bytes 200MB --link-rate 100mbit"
  [one_group]="$one_group --survivor-bytes 5GB --link-rate 10gbit"
  [slow_node]="$slow_node 800mbit"
  [slow_node_without_branches]="$slow_node 800mbit --no-split-mirroring"
  [slow_node_postgres]="--groups 100 --disks-per-group 1 --loser-bytes 10MB --data postgres --survivor-bytes 700MB --link-rate 2gbit
    --slow-node-rate 400mbit"
  [slower_node]="$slow_node 270mbit"
)

IFS=, read -r -a case_names <<<"${1:-none}"
for case_name in "${case_names[@]}"; do
  if [[ ! -v options_by_case[$case_name] ]]; then
    echo "usage: $0 CASE[,CASE...] [OPTION...], where CASE is one of: ${!options_by_case[*]}" >&2
    exit 2
  fi
done
shift

directory=$(mktemp -d)
for case_name in "${case_names[@]}"; do
  read -r -a options <<<"${options_by_case[$case_name]//$'\n'/}"
  "$root/scripts/run-in-private-network.sh" "$root/custody" bench storm --dir "$directory/cluster" --json \
    --tls --rtt 80ms --mirrored-bytes 10MB --cut-duration 1s "${options[@]}" "$@" >"$directory/report.json"
  jq --compact-output --arg name "$case_name" '.score | {
    case: $name, heal_to_command: .decision_delay_seconds, stand_down: .stand_down_seconds,
    mean: .protection_seconds.mean, last: .protection_seconds.max, heal_to_all: .all_protected_seconds,
    link_limit: .link_limit.last_seconds, link_percent: (100 * .south_to_north_bytes / .link_limit.payload_bytes),
    p99_ms: [.reference_write_latency_seconds.p99, .write_latency_seconds.p99 | values * 1000],
    estimate_error: .estimate_error_ratio.max, estimate_ranges,
    cpu_seconds: [.usage_by_region[].cpu_seconds],
    thread_cpu_seconds: (.usage_by_thread_pool | map_values(.cpu_seconds) | to_entries | sort_by(-.value)[:10] | from_entries)
  } | del(.[] | select(. == null or . == [])) | (.. | numbers) |= (. * 100 | round / 100)' "$directory/report.json"
  rm -r "$directory/cluster"
done
rm -r "$directory"
