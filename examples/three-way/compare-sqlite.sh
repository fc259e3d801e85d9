#!/usr/bin/env bash
# Lists the rows that the losing side inserted, updated and deleted in a SQLite database on an ext4 disk.
# Usage: custody backup run BACKUPS -- compare-sqlite.sh DISK DATABASE_FILE
set -euo pipefail
# shellcheck source=examples/three-way/common.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/common.sh"
(($# == 2)) || exit_with_error "usage: $0 DISK DATABASE_FILE"
database_file=files/$(basename "$2")

dump_rows() {
  [[ -f $database_file ]] || exit_with_error "the disk has no file ${database_file#files/}"
  run_sqlite "$database_file" <"$example_directory/dump-sqlite.sql" >queries.sql
  run_sqlite -csv "$database_file" <queries.sql
}

# The whole directory is extracted, because the -wal file can hold the newest rows.
compare_sides "$1" "$(dirname "$2")"
