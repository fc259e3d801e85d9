#!/usr/bin/env bash
# Usage: record-released-features.sh LAUNCHER ARCHIVE.tar.xz
# Records, for ReleasedFeaturesIT, the stored data of the features that record-released-data.sh does not use. It needs qemu-io and jq.
set -euo pipefail
launcher=$(readlink -f "$1")
archive=$(readlink -m "$2")
directory=$(mktemp -d)
cluster=$directory/cluster
export CUSTODY_CONFIG=$cluster/client.yaml
witness_pid=
trap 'kill $witness_pid || true; "$launcher" local down --dir "$cluster"; rm -rf "$directory"' EXIT

# Usage: apply_group NAME DISKS [FIELDS [OPTION...]]
apply_group() {
  echo "groups: [{name: $1, active_region: north, ${3:-} servers: [{name: db, disks: [$2]}]}]" >"$directory/group.yaml"
  "$launcher" group apply -f "$directory/group.yaml" "${@:4}"
}

# Usage: fill_disk GROUP/DISK BYTE. Fills the disk's first MiB.
fill_disk() {
  qemu-io -f raw -c "write -P $2 0 1M" "$(jq -r '.nodes[0].nbd_url' "$cluster/cluster.json")/$1"
}

"$launcher" local up --dir "$cluster"
# The regions store this address, which must not be that of another test's witness.
echo "{regions: [north, south], bind_host: 127.0.71.10, port: 7110, data_directory: cluster/data/witness}" >"$directory/witness.yaml"
"$launcher" witness run --config "$directory/witness.yaml" &
witness_pid=$!
"$launcher" region pair --witness 127.0.71.10:7110
data_disk='{name: data, size: 8MiB}'
apply_group points "$data_disk"
apply_group removal "$data_disk, {name: old, size: 8MiB}"
apply_group handover "$data_disk" 'auto_takeover: 1h, on_isolation: hold,'
"$launcher" group wait --all --for protected
fill_disk points/data 1
fill_disk removal/data 4
fill_disk removal/old 5
fill_disk handover/data 6

apply_group points "$data_disk" 'recovery_points: [{every: 1d, keep: 30d}],'
until "$launcher" backup list points --cause schedule --json | jq -e '.backups[0].copies | length == 2'; do :; done
fill_disk points/data 2
point_id=$("$launcher" backup create points --json | jq -r '.results[0].backup_id')
until "$launcher" backup list points --cause manual --json | jq -e '.backups[0].copies | length == 2'; do :; done
"$launcher" backup hold "$point_id" --until 80d --yes
apply_group removal "$data_disk" '' --remove-disks --yes
"$launcher" attachment handover handover/db --to-node north-2 --request-id pending-handover
"$launcher" group wait --all --for mirrored

# The other nodes track the changes that this one misses, and store them when they are idle for 60 s.
"$launcher" local node kill north-3 --dir "$cluster"
fill_disk points/data 3
sleep 90
apply_group seeded "{name: data, size: 8MiB, from: 'backup:$point_id/data'}" '' --no-wait
mapfile -t pids < <(jq -r '.nodes[] | select(.name != "north-3").pid' "$cluster/cluster.json")
kill -KILL "${pids[@]}"
"$launcher" local down --dir "$cluster"

tar --create --sparse --sort=name --owner=0 --group=0 --exclude=reserve -C "$cluster/data" . | xz -9 --threads=1 >"$archive"
