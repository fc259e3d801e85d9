#!/usr/bin/env bash
# Runs the history checker, and fails only if it finds a wrong answer. A crash or a timeout does not count, so a planted
# bug that this script catches was caught by a promise. Arguments go to `custody check run`.
set -euo pipefail
root=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/..
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

"$root/custody" check run --history "$directory/history.jsonl" "$@" | tee "$directory/report.txt" || true
! grep -v '^RECOVERY' "$directory/report.txt" | grep '^[A-Z_]*: VIOLATED' >/dev/null
