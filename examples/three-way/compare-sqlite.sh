#!/usr/bin/env bash
# Lists the rows that the losing side inserted, updated and deleted in a SQLite database on an ext4 disk.
# Usage: custody backup run BACKUPS -- compare-sqlite.sh DISK DATABASE_FILE
set -euo pipefail
# shellcheck source=examples/three-way/common.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/common.sh"
(($# == 2)) || exit_with_error "usage: $0 DISK DATABASE_FILE"
database_file=files/$(basename "$2")

# Prints one SELECT statement for each table. JSON has no blobs, and json_quote would round a real number.
generate_queries() {
  sqlite3 -init /dev/null -bail "$database_file" <<'SQL'
WITH columns AS (
  SELECT tables.name AS table_name, info.pk, printf(
    '%Q || CASE typeof("%w") WHEN ''blob'' THEN json_quote(quote("%w")) WHEN ''text'' THEN json_quote("%w") ' ||
    'WHEN ''null'' THEN ''null'' ELSE quote("%w") END',
    json_quote(info.name) || ':', info.name, info.name, info.name, info.name) AS member
  FROM pragma_table_list AS tables, pragma_table_info(tables.name) AS info
  WHERE tables.type IN ('table', 'virtual') AND tables.name NOT GLOB 'sqlite_*'
)
SELECT printf('SELECT %Q, %s, ''{'' || %s || ''}'' FROM "%w";', table_name,
  coalesce('''{'' || ' || group_concat(member, ' || '','' || ') FILTER (WHERE pk > 0) || ' || ''}''', 'NULL'),
  group_concat(member, ' || '','' || '), table_name)
FROM columns GROUP BY table_name;
SQL
}

dump_rows() {
  [[ -f $database_file ]] || exit_with_error "the disk has no file ${database_file#files/}"
  generate_queries >queries.sql
  sqlite3 -init /dev/null -bail -csv "$database_file" <queries.sql
}

# The whole directory is extracted, because the -wal file can hold the newest rows.
compare_sides "$1" "$(dirname "$2")"
