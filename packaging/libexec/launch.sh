# shellcheck shell=bash
# The launcher logic that the checkout's ./custody and the archive's bin/custody share.

# Usage: exec_custody CLASS_PATH ARGUMENT... JAVA_HOME must be set.
# CUSTODY_JAVA_OPTIONS holds further JVM options, separated by spaces. They come last, and so take precedence.
exec_custody() {
  local class_path=$1 user_options
  shift
  local jvm_options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)
  case " $* " in
    *" node run "*)
      jvm_options+=("@$(dirname "${BASH_SOURCE[0]}")/node.options")
      ;;
    *" bench "* | *" demo "* | *" backup export "*)
      # These move data, and need the optimizing compiler for its SHA-256 and array intrinsics.
      jvm_options+=("-Dcustody.launcher=$(readlink -f "$0")")
      ;;
    *)
      # A short command ends before the optimizing compiler pays off (journal/cli-start-up.md).
      jvm_options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1)
      ;;
  esac
  read -r -a user_options <<<"${CUSTODY_JAVA_OPTIONS:-}"
  exec "$JAVA_HOME/bin/java" "${jvm_options[@]}" "${user_options[@]}" -cp "$class_path" dev.custody.cli.Main "$@"
}
