#!/usr/bin/env bash
# Lists the rows that the losing side inserted, updated and deleted in a PostgreSQL database on an ext4 disk.
# Usage: custody backup run BACKUPS -- compare-postgresql.sh DISK DATA_DIRECTORY DATABASE
# It needs Debian's package of the same major version. PGUSER names a superuser of the database; the default is postgres.
set -euo pipefail
# shellcheck source=examples/three-way/common.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/common.sh"
(($# == 3)) || exit_with_error "usage: $0 DISK DATA_DIRECTORY DATABASE"
((EUID != 0)) || exit_with_error "PostgreSQL does not run as root; run this command as another user"

# These override ALTER DATABASE and ALTER ROLE, so that equal values are printed alike on all sides, and no row is hidden.
export PGOPTIONS="${PGOPTIONS:-} -c search_path=public -c timezone=GMT -c datestyle=ISO,MDY -c intervalstyle=postgres
  -c extra_float_digits=1 -c bytea_output=hex -c quote_all_identifiers=off -c standard_conforming_strings=on
  -c role=none -c row_security=off -c statement_timeout=0 -c default_transaction_read_only=off"
# A service, a host address or a connection string in --dbname would lead to another server than the copy.
export PGUSER=${PGUSER:-postgres} PGDATABASE=$3
unset PGSERVICE PGHOSTADDR PGCLIENTENCODING

dump_rows() (
  local side=$1 program_directory lc_monetary cluster_state unlogged_files
  [[ -f files/PG_VERSION ]] || exit_with_error "the directory has no file PG_VERSION"
  program_directory=/usr/lib/postgresql/$(tr -cd '0-9.' <files/PG_VERSION)/bin
  export PGHOST=$PWD PGDATA=$PWD/files
  # From version 17, a connection can fire an event trigger.
  (($(cut -d . -f 1 files/PG_VERSION | tr -cd 0-9) < 17)) || PGOPTIONS+=' -c event_triggers=off'
  chmod 700 files
  # It gives the scale of money values, and is unknown if the settings are outside the data directory.
  lc_monetary=$("$program_directory/postgres" -C lc_monetary -c "data_directory=$PGDATA" 2>/dev/null) || lc_monetary=
  # Crash recovery empties the unlogged tables, which are those with an initialization fork.
  cluster_state=$(LC_ALL=C "$program_directory/pg_controldata" | sed -n 's/^Database cluster state: *//p')
  unlogged_files=$(find files/base -name '*_init' -exec sh -c 'for file; do [ ! -s "${file%_init}" ] || echo "${file#files/}"; done' sh {} +)

  # The original's settings could make this copy archive its log, or connect to other servers.
  rm -f files/{postmaster.pid,postgresql.auto.conf,standby.signal,recovery.signal}
  printf '%s\n' "listen_addresses = ''" "unix_socket_directories = '$PWD'" 'max_logical_replication_workers = 0' \
    'wal_level = logical' 'max_prepared_transactions = 100' 'max_locks_per_transaction = 256' 'autovacuum = off' 'fsync = off' \
    "${lc_monetary:+lc_monetary = ${lc_monetary@Q}}" >files/postgresql.conf
  echo 'local all all trust' >files/pg_hba.conf
  trap '"$program_directory/pg_ctl" stop --silent --mode immediate >&2' EXIT
  "$program_directory/pg_ctl" start --silent --timeout 86400 >&2

  local psql=(psql --no-psqlrc --quiet --set ON_ERROR_STOP=1 --set "side=$side")
  "${psql[@]}" <<'SQL'
COPY (
  SELECT 'omitted', format('prepared transaction %L', gid), '', '', 'it is neither committed nor rolled back, so its rows are not listed', ''
  FROM pg_prepared_xacts WHERE database = current_database() AND :'side' = 'backup'
) TO STDOUT (FORMAT csv);
-- Their locks would block the dump.
SELECT format('ROLLBACK PREPARED %L', gid) FROM pg_prepared_xacts WHERE database = current_database() \gexec
SQL
  "$program_directory/pg_dump" --schema-only --no-subscriptions | cat >schema.sql
  "${psql[@]}" --set "cluster_state=$cluster_state" --set "unlogged_files=$unlogged_files" --set "schema_file=$PWD/schema.sql" \
    <"$example_directory/dump-postgresql.sql"
)

compare_sides "$1" "$2"
