#!/usr/bin/env bash
# Freezes one server, and thaws it after a line on stdin or after the timeout. It outlives the node that starts it.
# It prints "frozen", or why the server is not.
# Usage: freeze.sh LOCK_FILE TIMEOUT_SECONDS FREEZE_WORD_COUNT FREEZE_COMMAND... THAW_COMMAND...
lock_file=$1
timeout_seconds=$2
freeze_command=("${@:4:$3}")
thaw_command=("${@:4+$3}")
trap '' PIPE

# timeout(1) leads a new process group, and returns without waiting for the rest of it. Sets failed_group_id after a failure.
run_command() {
  timeout --kill-after=1 "$timeout_seconds" "$@" </dev/null >&2 9>&- &
  local group_id=$!
  wait "$group_id" && return
  local exit_code=$?
  failed_group_id=$group_id
  kill -KILL -- "-$group_id" 2>/dev/null
  return "$exit_code"
}

# Zombies do not count, because the machine's first process may never reap them.
has_live_process() {
  grep --quiet --no-messages --extended-regexp "\) [^ZX] [0-9]+ $1 [^)]*\$" /proc/[0-9]*/stat
}

# An earlier thaw must not end this freeze.
exec 9>"$lock_file"
if ! flock --wait "$timeout_seconds" 9; then
  echo "an earlier freeze has not ended"
  exit
fi
if run_command "${freeze_command[@]}"; then
  echo frozen
  # The primary relies on the whole timeout, so the end of stdin at a crash of the node does not shorten it.
  sleep "$timeout_seconds" 9>&- &
  read -r -t "$timeout_seconds" && kill $!
  wait
else
  echo "freeze_command ended with exit code $?"
  # A process in an uninterruptible call can still complete the freeze, or may itself wait for a thaw.
  freeze_group_id=$failed_group_id
  while has_live_process "$freeze_group_id" && ((SECONDS < 86400)); do
    run_command "${thaw_command[@]}"
    sleep 1
  done
fi
# A failed command may have frozen a part of the server. A guest whose writes are held answers only after hours.
# A server outlives a wipe of the data directory, which therefore ends only the repetitions.
until run_command "${thaw_command[@]}"; do
  [[ -e $lock_file && $SECONDS -lt 86400 ]] || exit 1
  sleep 2
done
