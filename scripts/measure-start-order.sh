#!/usr/bin/env bash
# Usage: measure-start-order.sh GROUP_COUNT
# Fails groups in three tiers over and back on a temporary local cluster. Each probe takes 5 s, so the longest chain takes 15 s.
set -euo pipefail

group_count=$1
custody=$(dirname "$0")/../custody
directory=$(mktemp -d)/cluster
export CUSTODY_CONFIG=$directory/client.yaml
trap '"$custody" local down --dir "$directory" >/dev/null; rm -rf "$(dirname "$directory")"' EXIT

# Arguments: a name, and the comma-separated names of its dependencies.
print_group() {
  echo "- {name: $1, active_region: north, start_after: [$2], servers: [{name: main, driver: tier, disks: [{name: data, size: 1GiB}]}]}"
}

print_groups() {
  local directory_count=$((group_count / 100 + 1)) database_count=$((group_count / 4)) index
  echo 'groups:'
  for ((index = 0; index < directory_count; index++)); do
    print_group "directory-$index" ''
  done
  for ((index = 0; index < database_count; index++)); do
    print_group "database-$index" "directory-$((index % directory_count))"
  done
  for ((index = 0; index < group_count - directory_count - database_count; index++)); do
    print_group "web-$index" "database-$((index % database_count)), directory-$((index % directory_count))"
  done
}

"$custody" local up --dir "$directory" --rtt 40ms >/dev/null
sed -i '/^drivers:$/a\  tier: {type: process, command: [sleep, infinity], ready_command: [sleep, "5"]}' "$directory"/config/{north,south}-*.yaml
print_groups >"$directory/groups.yaml"
# The nodes reread their drivers, and register them.
sleep 8
"$custody" group apply -f "$directory/groups.yaml" --timeout 5m | tail -n 1
for region in south north south; do
  "$custody" group wait --all --for protected >/dev/null 2>&1
  request_id=failover-$SECONDS
  "$custody" failover --all --to "$region" --yes --request-id "$request_id" --timeout 5m 2>&1 | tail -n 3
  "$custody" report rto "$request_id" -o "$directory/rto.csv" >/dev/null
  # The first and the last time of the columns stop, active and ready.
  for column in 5 6 8; do
    tail -n +2 "$directory/rto.csv" | cut -d, -f"$column" | sort | sed -n '1p;$p' | paste -s
  done
done
