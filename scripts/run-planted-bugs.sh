#!/usr/bin/env bash
# Shows that the tests can fail: applies each patch to a copy of the checkout, and expects a failed test there or, with
# --checker, a violated promise. docs/internals/testing.md says which tests run.
# Usage: scripts/run-planted-bugs.sh [--checker] PATCH...
set -euo pipefail
root=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/..
# shellcheck source=scripts/find-jdk.sh
source "$root/scripts/find-jdk.sh"
require_maven

# A build error, a crash or a timeout of the run matches neither pattern, and so never counts as a catch.
run_check=run_tests
failure_pattern='^\[ERROR\] dev\.custody\.\K.*(?= -- Time elapsed.* <<< (FAILURE|ERROR)!)'
if [[ ${1:-} == --checker ]]; then
  run_check=run_checker
  failure_pattern='^(?!RECOVERY)[A-Z_]+(?=: VIOLATED)'
  shift
fi
if (($# == 0)); then
  echo "usage: $0 [--checker] PATCH..." >&2
  exit 2
fi

# shellcheck disable=SC2317 # Called through $run_check.
run_tests() {
  local test_names
  test_names=$(grep -oP '^Test: \K.*' "$1" || paste -sd, "$(dirname "$1")/tests")
  mvn --batch-mode -pl service test "-Dtest=$test_names" -Dsurefire.skipAfterFailureCount=1
}

# shellcheck disable=SC2317
run_checker() {
  xargs ./custody check run --history history.jsonl <"$(dirname "$1")/checker-arguments"
}

copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
log_directory=$(mktemp -d -t planted-bugs-XXXXXX)
missed_count=0
for argument in "$@"; do
  # A linked patch uses the arguments in the link's directory.
  patch_file=$(realpath --no-symlinks -e "$argument")
  log_file=$log_directory/$(basename "$patch_file" .patch).log
  find "$copy" -mindepth 1 -delete
  git -C "$root" ls-files -z | tar -C "$root" --null --files-from=- -cf - | tar -C "$copy" -xf -
  (cd "$copy" && git apply "$patch_file" && "$run_check" "$patch_file") >"$log_file" 2>&1 || true
  if failure=$(grep -m 1 -oP "$failure_pattern" "$log_file"); then
    echo "caught  $argument by $failure"
  else
    echo "MISSED  $argument; see $log_file"
    missed_count=$((missed_count + 1))
  fi
done
((missed_count == 0)) && rm -r "$log_directory"
