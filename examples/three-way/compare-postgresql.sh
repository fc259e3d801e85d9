#!/usr/bin/env bash
# Lists the rows that the losing side inserted, updated and deleted in a PostgreSQL database on an ext4 disk.
# Usage: custody backup run BACKUPS -- compare-postgresql.sh DISK DATA_DIRECTORY DATABASE
# It needs Debian's package of the same major version. PGUSER names a superuser of the database; the default is postgres.
set -euo pipefail
# shellcheck source=examples/three-way/common.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/common.sh"
(($# == 3)) || exit_with_error "usage: $0 DISK DATA_DIRECTORY DATABASE"
((EUID != 0)) || exit_with_error "PostgreSQL does not run as root; run this command as another user"
database_name=$3

run_pg_ctl() {
  "/usr/lib/postgresql/$(tr -cd '0-9.' <files/PG_VERSION)/bin/pg_ctl" --pgdata files --silent "$@" >&2
}

dump_rows() (
  [[ -f files/PG_VERSION ]] || exit_with_error "the directory has no file PG_VERSION"
  # The original's settings could make this copy archive its log, or connect to other servers.
  rm -f files/{postmaster.pid,postgresql.auto.conf,standby.signal,recovery.signal}
  printf '%s\n' "listen_addresses = ''" "unix_socket_directories = '$PWD'" 'max_logical_replication_workers = 0' \
    'wal_level = logical' 'max_prepared_transactions = 100' 'autovacuum = off' 'fsync = off' >files/postgresql.conf
  echo 'local all all trust' >files/pg_hba.conf
  chmod 700 files
  trap 'run_pg_ctl stop --mode immediate' EXIT
  run_pg_ctl start --timeout 86400
  psql --host "$PWD" --username "${PGUSER:-postgres}" --dbname "$database_name" --no-psqlrc --quiet --set ON_ERROR_STOP=1 <<'SQL'
SELECT format('COPY (SELECT %L, %s, to_jsonb(source.*) FROM ONLY %s AS source) TO STDOUT (FORMAT csv)',
  tables.oid::regclass,
  coalesce((
    SELECT 'jsonb_build_object(' || string_agg(format('%L, %I', attname, attname), ', ') || ')'
    FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE conrelid = tables.oid AND contype = 'p'), 'NULL'),
  tables.oid::regclass)
FROM pg_class AS tables
WHERE relkind = 'r' AND relpersistence = 'p'
  AND relnamespace NOT IN ('pg_catalog'::regnamespace, 'information_schema'::regnamespace)
\gexec
SQL
)

compare_sides "$1" "$2"
