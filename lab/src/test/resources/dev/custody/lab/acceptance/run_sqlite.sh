#!/usr/bin/env bash
# Runs SQLite with its database on one NBD export and its write-ahead log on another, and prints the ID of each committed row.
# It needs a mount namespace of its own.
# Usage: run_sqlite.sh DATABASE_URL LOG_URL
set -euo pipefail

mount_export() {
  mkdir "$2.mount"
  touch "$2"
  nbdfuse --connections 1 --pidfile "$2.pid" "$2.mount" "$1" &
  until [[ -s $2.pid ]]; do
    kill -0 $!
    sleep 0.1
  done
  mount --bind "$2.mount/nbd" "$2"
}

mount_export "$1" live.db
mount_export "$2" live.db-wal
{
  printf '%s\n' '.output /dev/null' 'PRAGMA locking_mode=EXCLUSIVE; PRAGMA wal_autocheckpoint=50;' '.output'
  while sleep 0.05; do
    echo 'INSERT INTO orders(item) VALUES (randomblob(500)); SELECT last_insert_rowid();'
  done
} | sqlite3 -bail live.db
