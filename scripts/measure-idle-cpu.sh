#!/usr/bin/env bash
# Usage: measure-idle-cpu.sh LAUNCHER NODES_PER_REGION GROUP_COUNT SAMPLE_COUNT
# Starts two regions with TLS on loopback addresses, and prints the idle nodes' CPU use for each 20 s. It has no link
# emulator, whose descriptors limit `custody local up` to 20 nodes per region. A node needs about 450 MB of memory.
set -euo pipefail
launcher=$(readlink -f "$1") node_count=$2 group_count=$3 sample_count=$4
sample_seconds=20
directory=$(mktemp -d)
node_pids=()
trap 'kill -KILL "${node_pids[@]}" || true; wait 2>/dev/null; rm -rf "$directory"' EXIT
cd "$directory"
export CUSTODY_CONFIG=$directory/site/client.yaml

# Usage: print_region NAME SUBNET
print_region() {
  echo "  $1: {zookeeper_members: [$1-1, $1-2, $1-3], nodes: ["
  for ((index = 1; index <= node_count; index++)); do
    echo "    {name: $1-$index, host: $2.$index, settings: {data_directory: $directory/$1-$index}},"
  done
  echo "    ]}"
}

print_cpu_ticks() {
  for pid in "${node_pids[@]}"; do
    awk '{print $14 + $15}' "/proc/$pid/stat"
  done
}

{ echo regions: && print_region north 127.1.0 && print_region south 127.2.0; } >deployment.yaml
"$launcher" deployment generate -f deployment.yaml --dir site >/dev/null
while read -r region name _; do
  CUSTODY_JAVA_OPTIONS="-Xms64m -Xmx1g -XX:ActiveProcessorCount=4 ${CUSTODY_JAVA_OPTIONS:-}" \
    "$launcher" node run --config "site/nodes/$region/$name/node.yaml" >"$name.log" 2>&1 &
  node_pids+=($!)
done <site/nodes.txt
while read -r _ _ host; do
  curl --silent --fail --output /dev/null --noproxy '*' --retry 300 --retry-delay 1 --retry-all-errors \
    --cacert site/ca/ca-cert.pem --oauth2-bearer "$(<site/tokens/monitoring.token)" "https://$host:7100/v1/ready"
done <site/nodes.txt
echo "the nodes are ready after $SECONDS s" >&2
"$launcher" region pair >/dev/null
{
  echo groups:
  seq -f '- {name: g%.0f, active_region: north, servers: [{name: s, disks: [{name: d, size: 1GiB}]}]}' "$group_count"
} >groups.yaml
"$launcher" group apply -f groups.yaml >/dev/null
"$launcher" group wait --all --for protected >/dev/null

for ((sample = 0; sample < sample_count; sample++)); do
  print_cpu_ticks >start-ticks
  sleep $sample_seconds
  print_cpu_ticks | paste - start-ticks |
    awk -v ticks=$((sample_seconds * $(getconf CLK_TCK))) '{print 100 * ($1 - $2) / ticks}' | sort -n |
    awk -v seconds=$SECONDS '{percents[NR] = $1} END {printf "at %d s, %% of a core: min=%.1f median=%.1f max=%.1f\n",
      seconds, percents[1], percents[int((NR + 1) / 2)], percents[NR]}'
done
