#!/usr/bin/env bash
# Shows that a test can fail: applies each patch of DIRECTORY to a copy of the checkout, and expects COMMAND to fail there.
# Usage: scripts/run-planted-bugs.sh DIRECTORY COMMAND...
set -euo pipefail
root=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/..
# shellcheck source=scripts/find-jdk.sh
source "$root/scripts/find-jdk.sh"
require_maven
if (($# < 2)); then
  echo "usage: $0 DIRECTORY COMMAND..." >&2
  exit 2
fi
patch_directory=$(readlink -f "$1")
shift

copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
log_directory=$(mktemp -d -t planted-bugs-XXXXXX)
missed_count=0
for patch_file in "$patch_directory"/*.patch; do
  name=$(basename "$patch_file" .patch)
  find "$copy" -mindepth 1 -delete
  git -C "$root" ls-files -z | tar -C "$root" --null --files-from=- -cf - | tar -C "$copy" -xf -
  # A patch that does not apply or compile ends the script, so that it is never counted as caught.
  (cd "$copy" && git apply "$patch_file" && mvn --batch-mode --quiet test-compile >&2)
  if (cd "$copy" && "$@") >"$log_directory/$name.log" 2>&1; then
    echo "MISSED  $name"
    missed_count=$((missed_count + 1))
  else
    echo "caught  $name"
  fi
done
echo "The output of each run is in $log_directory"
((missed_count == 0))
