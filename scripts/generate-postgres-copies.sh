#!/usr/bin/env bash
# Writes OUTPUT_DIRECTORY/old and OUTPUT_DIRECTORY/new for `custody bench delta`: the files of a PostgreSQL database of
# shipments, with its log, before and after a period of business. Needs Debian's postgresql, and starts no server.
# Usage: scripts/generate-postgres-copies.sh OUTPUT_DIRECTORY
set -euo pipefail
if (($# != 1)); then
  echo "usage: $0 OUTPUT_DIRECTORY" >&2
  exit 2
fi
mkdir "$1"
output_directory=$(readlink -f "$1")
binary_directories=(/usr/lib/postgresql/*/bin)
export PGDATA=$output_directory/new

# PostgreSQL refuses to run as root.
run_program() {
  unshare --map-user=nobody "${binary_directories[-1]}/$1" "${@:2}" >/dev/null
}

# An empty line ends each statement.
run_statements() {
  run_program postgres --single -j -F -c exit_on_error=on -c log_min_messages=error -c shared_buffers=1GB postgres
}

# Prints the statement that inserts the shipments with IDs from $1 to $2. A few senders have most shipments.
format_insert() {
  echo "INSERT INTO shipments SELECT id, floor(power(random(), 3) * 100000), md5(id::text)::uuid, 'accepted'," \
    "to_timestamp(1700000000 + id * 7), jsonb_build_object('grams', floor(random() * 30000), 'label', left(md5((-id)::text), 20)," \
    "'address', floor(random() * 300) || ' Street ' || floor(random() * 5000)) FROM generate_series($1, $2) id;"
}

run_program initdb --data-checksums --no-sync --auth=reject
run_statements <<SQL
SELECT setseed(0.1);
CREATE TABLE shipments (id INT PRIMARY KEY, sender INT, token UUID UNIQUE, state TEXT, changed TIMESTAMPTZ, details JSONB);
CREATE INDEX ON shipments (sender);
$(format_insert 1 800000)

VACUUM;

SQL
cp -r "$PGDATA" "$output_directory/old"
run_statements <<SQL
SELECT setseed(0.2);
$(format_insert 800001 840000)
UPDATE shipments SET state = 'delivered', changed = changed + INTERVAL '3 days' WHERE random() < 0.01 + 0.4 * power(id / 840000.0, 12);
DELETE FROM shipments WHERE id % 500 = 0;

SQL
