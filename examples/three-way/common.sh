# shellcheck shell=bash
# The steps that the examples share. Each example defines dump_rows, and then calls compare_sides.
export PATH=$PATH:/usr/sbin:/sbin
example_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")

exit_with_error() {
  echo "$1" >&2
  exit 1
}

get_disk_index() {
  local index name_variable
  for ((index = 0; index < ${CUSTODY_DISK_COUNT:?start this script with custody backup run}; index++)); do
    name_variable=CUSTODY_DISK_${index}_NAME
    if [[ ${!name_variable} == "$1" ]]; then
      echo "$index"
      return
    fi
  done
  exit_with_error "backup $CUSTODY_BACKUP_ID has no disk $1"
}

# Replays the journal of ./disk.raw, which is a copy of the URL in $1 and is as after a power loss.
replay_journal() {
  local url=$1 superblock features messages
  superblock=$(LC_ALL=C dumpe2fs -h disk.raw 2>&1) || exit_with_error "$url holds no usable ext4 file system"
  features=$(grep '^Filesystem features:' <<<"$superblock")
  [[ $features == *needs_recovery* ]] || return 0
  [[ $features != *fast_commit* ]] ||
    exit_with_error "the journal of $url can hold fast commits, which only the kernel replays correctly; see docs/operating/recovering-work.md"
  grep -q '^Journal inode:' <<<"$superblock" || exit_with_error "the journal of $url is on another device"
  # Exit code 1 means that the journal was replayed. e2fsck also exits with 0 after some failures of the replay.
  if ! messages=$(LC_ALL=C e2fsck -p -E journal_only disk.raw 2>&1 || (($? == 1))) ||
    [[ $messages =~ e2fsck:|Journal\ checksum\ error|was\ corrupt ]]; then
    exit_with_error "cannot replay the journal of $url: ${messages//$'\n'/ }"
  fi
}

# Copies the content of a directory of the ext4 file system at an NBD URL into ./files.
extract_directory() {
  local url=$1 directory messages
  directory=$(realpath --canonicalize-missing --no-symlinks "/$2")
  nbdcopy "$url" disk.raw
  replay_journal "$url"
  mkdir extracted
  # debugfs exits with 0 after an error too, and a full volume would lose a log file or a here-string. Only root can keep the files' owners.
  messages=$(LC_ALL=C debugfs -R "rdump \"$directory\" extracted" disk.raw 2>&1)
  if printf '%s\n' "$messages" | grep -v -e '^debugfs [0-9]' -e 'while changing ownership' >&2; then
    exit_with_error "cannot extract $directory from $url"
  fi
  mv "extracted/${directory##*/}" files
  rm -rf disk.raw extracted
  # A link would lead the database to this machine's own files.
  [[ -z $(find files -type l) ]] || exit_with_error "$directory in $url has a symbolic link"
}

# The sqlite3 shell ignores write errors on its standard output, and cat does not.
run_sqlite() {
  sqlite3 -init /dev/null -bail "$@" | cat
}

# Prints the losing side's changes as CSV, and exits with 1 if they may be incomplete.
# dump_rows gets the side's name, and must print the database in ./files as the CSV records that compare.sql describes.
compare_sides() {
  local disk_name=$1 directory=$2 disk_index side url_variable messages summary omissions
  disk_index=$(get_disk_index "$disk_name")
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  cd "$work_directory" || exit
  for side in fork backup survivor; do
    url_variable=CUSTODY_DISK_${disk_index}_${side^^}_URL
    [[ -n ${!url_variable} ]] || exit_with_error "the $side has no disk $disk_name"
    extract_directory "${!url_variable}" "$directory"
    dump_rows "$side" | cat >"$side.csv"
    echo 'end,,,,,' >>"$side.csv"
    rm -rf files
  done
  # .import reports a record that it could not store only on stderr.
  if ! messages=$(run_sqlite comparison.db <"$example_directory/compare.sql" 2>&1) || [[ -n $messages ]]; then
    exit_with_error "cannot compare the rows in $work_directory: ${messages%%$'\n'*}"
  fi
  run_sqlite -csv -header comparison.db 'SELECT * FROM changes ORDER BY table_name, change, length(key), key'
  summary=$(run_sqlite comparison.db 'SELECT * FROM summary')
  omissions=$(run_sqlite comparison.db 'SELECT * FROM omissions')
  [[ -z $omissions ]] || exit_with_error "$omissions"$'\n'"the list is incomplete ($summary): ${omissions%%$'\n'*}"
  echo "$summary" >&2
}
