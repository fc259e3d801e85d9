#!/usr/bin/env bash
# Usage: record-released-data.sh LAUNCHER ARCHIVE.tar.xz
# Records the data directories of a release in the middle of an incident, for ReleasedDataIT. It needs nbdsh.
set -euo pipefail
launcher=$(readlink -f "$1")
archive=$(readlink -m "$2")
directory=$(mktemp -d)
cluster=$directory/cluster
export CUSTODY_CONFIG=$cluster/client.yaml PATH=/usr/bin:$PATH
trap '"$launcher" local down --dir "$cluster"; rm -rf "$directory"' EXIT
mkdir "$directory/expected"
cd "$directory/expected"

read_json() {
  python3 -c "import json, sys; document = json.load(sys.stdin); print($1)"
}

# Usage: write_blocks REGION GROUP OFFSET_KIB LENGTH_KIB. Also updates the expected image, GROUP.REGION.
# The blocks are distinct and incompressible within a chunk, but share 1 MiB of random bytes, which xz stores once.
write_blocks() {
  local url
  url=$(read_json "next(node['nbd_url'] for node in document['nodes'] if node['region'] == '$1')" <"$cluster/cluster.json")
  nbdsh -u "$url/$2/data" -c "
import os, random
pool = random.Random(1).randbytes(1 << 20)
image = os.open('$2.$1', os.O_WRONLY)
for offset in range($3 << 10, ($3 + $4) << 10, 4096):
    block = (b'$1 $2 $3 %d' % offset + (pool * 2)[offset % len(pool):][:4096])[:4096]
    h.pwrite(block, offset)
    os.pwrite(image, block, offset)
h.zero(9000, ($3 << 10) + 100)
os.pwrite(image, bytes(9000), ($3 << 10) + 100)"
}

read_sent_bytes() {
  "$launcher" local link stats --dir "$cluster" --json | read_json "document['south_to_north_bytes']"
}

groups=(resolved copying split staged)
"$launcher" local up --dir "$cluster"
echo groups: >../groups.yaml
for group in "${groups[@]}"; do
  # The two transfers that are interrupted below must not cross the link before their commands.
  split_mirroring=$([[ $group == copying || $group == staged ]] && echo false || echo true)
  echo "- {name: $group, active_region: north, split_mirroring: $split_mirroring, labels: {tier: gold}, servers: [{name: db, disks: [{name: data, size: 32MiB}]}]}" >>../groups.yaml
done
"$launcher" group apply -f ../groups.yaml
"$launcher" group wait --all --for protected
for group in "${groups[@]}"; do
  truncate -s 32M "$group.north"
  write_blocks north "$group" 0 2048
  cp "$group.north" "$group.south"
done
"$launcher" group wait --all --for mirrored

"$launcher" local link cut --dir "$cluster"
"$launcher" takeover --all --region south --force --yes --request-id takeover
for group in "${groups[@]}"; do
  write_blocks north "$group" 1001 256
  write_blocks south "$group" 1130 256
done
write_blocks north copying 8192 16384
write_blocks south staged 4096 12288
"$launcher" local link heal --dir "$cluster"
"$launcher" group wait --all --for split
"$launcher" resync resolved copying --stand-down north --yes --request-id first-resync --json >../resync.json
read -r copying_backup resolved_backup < <(read_json "*sorted(row['backup_id'] for row in document['results'])" <../resync.json)
until [[ $("$launcher" backup list resolved --json | read_json "len(document['backups'][0]['copies'])") == 2 ]]; do :; done
"$launcher" backup hold "$resolved_backup"
"$launcher" backup restore "$resolved_backup" --as-group restored --region north --yes
"$launcher" group wait restored --for protected
cp resolved.north restored.north

# An idle node moves its log into runs and base files after 60 s. Later changes stay in the log.
sleep 90
write_blocks north restored 512 64
write_blocks north split 3000 64
until [[ $("$launcher" group list split --json |
  read_json "all(region['peer_branch_age_seconds'] == 0 for region in document['groups'][0]['regions'].values())") == True ]]; do :; done
cp split.north split.branch
"$launcher" local link set --dir "$cluster" --link-rate 8mbit
initial_bytes=$(read_sent_bytes)
"$launcher" resync staged --stand-down north --until stood-down --yes --request-id staged-resync
"$launcher" backup copy "$copying_backup" --to south --no-wait --request-id unfinished-copy
while (($(read_sent_bytes) - initial_bytes < 6 << 20)); do :; done
"$launcher" local link cut --dir "$cluster"
"$launcher" job progress staged-resync --json
"$launcher" job show unfinished-copy --json || true
read -r -a pids < <(read_json "*(node['pid'] for node in document['nodes'])" <"$cluster/cluster.json")
kill -KILL "${pids[@]}"
"$launcher" local down --dir "$cluster"

tar --create --sparse --sort=name --owner=0 --group=0 --exclude=reserve -C "$directory" expected -C "$cluster/data" . |
  xz -9 --threads=1 >"$archive"
