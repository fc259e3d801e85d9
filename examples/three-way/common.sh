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

# Copies the content of a directory of the ext4 file system at an NBD URL into ./files.
extract_directory() {
  local url=$1 directory
  directory=$(realpath --canonicalize-missing --no-symlinks "/$2")
  nbdcopy "$url" disk.raw
  # The disk is as after a power loss. Exit code 1 means that the journal was replayed.
  e2fsck -y -E journal_only disk.raw >&2 || (($? == 1)) || exit_with_error "$url holds no usable ext4 file system"
  mkdir extracted
  # debugfs exits with 0 after an error too. Only root can keep the files' owners.
  debugfs -R "rdump \"$directory\" extracted" disk.raw 2>debugfs.log
  if grep -v -e '^debugfs [0-9]' -e 'while changing ownership' debugfs.log >&2; then
    exit_with_error "cannot extract $directory from $url"
  fi
  mv "extracted/${directory##*/}" files
  rm -rf disk.raw extracted
  # A link would lead the database to this machine's own files.
  [[ -z $(find files -type l) ]] || exit_with_error "$directory in $url has a symbolic link"
}

# Prints the losing side's changes as CSV. dump_rows must print the database in ./files as CSV, with three columns:
# the table's name, the primary key (empty for a table without one), and the whole row.
compare_sides() {
  local disk_name=$1 directory=$2 disk_index side url_variable
  disk_index=$(get_disk_index "$disk_name")
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  cd "$work_directory" || exit
  for side in fork backup survivor; do
    url_variable=CUSTODY_DISK_${disk_index}_${side^^}_URL
    [[ -n ${!url_variable} ]] || exit_with_error "the $side has no disk $disk_name"
    extract_directory "${!url_variable}" "$directory"
    dump_rows >"$side.csv"
    rm -rf files
  done
  sqlite3 -init /dev/null -bail comparison.db <"$example_directory/compare.sql"
}
