# shellcheck shell=bash
# The launcher logic that the checkout's ./custody and the archive's bin/custody share.

# Usage: add_class_archive_options CLASS_PATH ARGUMENT... Appends to the caller's jvm_options.
# Every short command uses the archive, but only `group list` writes it, because that delays the exit by 2 s. The JVM
# ignores an archive of other jars or another JDK.
add_class_archive_options() {
  local cache_home=${XDG_CACHE_HOME:-${HOME:+$HOME/.cache}} checksum
  [[ $cache_home == /* ]] || return 0
  checksum=$(cksum <<<"$1")
  jvm_options+=("-XX:SharedArchiveFile=$cache_home/custody/cli-${checksum%% *}.jsa" '-Xlog:cds*=off,aot*=off:stderr')
  if [[ " ${*:2} " == *" group list "* ]] && mkdir -p "$cache_home/custody" 2>/dev/null && [[ -w $cache_home/custody ]]; then
    jvm_options+=(-XX:+AutoCreateSharedArchive)
  fi
}

# Usage: exec_custody CLASS_PATH NATIVE_DIRECTORY ARGUMENT... JAVA_HOME must be set.
# CUSTODY_JAVA_OPTIONS holds further JVM options, separated by spaces. They come last, and so take precedence.
exec_custody() {
  local class_path=$1 native_directory=$2 user_options
  shift 2
  local jvm_options=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)
  # By default the JVM writes its warnings to standard output, where they would precede a command's JSON or CSV.
  jvm_options+=(-Xlog:disable -Xlog:all=warning:stderr)
  # By default the libraries extract themselves to the temporary directory, which may be full or mounted noexec.
  jvm_options+=("-Djava.library.path=$native_directory" "-DZstdNativePath=$native_directory/libzstd-jni.so")
  case " $* " in
    *" node run "*)
      jvm_options+=("@$(dirname "${BASH_SOURCE[0]}")/node.options")
      ;;
    *" bench "* | *" demo "* | *" backup export "* | *" backup import "*)
      # These move data, and need the optimizing compiler for its SHA-256 and array intrinsics.
      jvm_options+=("-Dcustody.launcher=$(readlink -f "$0")")
      ;;
    *)
      # A short command ends before the optimizing compiler pays off (journal/cli-start-up.md).
      jvm_options+=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1)
      jvm_options+=(-XX:Tier3InvocationThreshold=1000 -XX:Tier3MinInvocationThreshold=500 -XX:Tier3CompileThreshold=10000)
      add_class_archive_options "$class_path" "$@"
      ;;
  esac
  # The JVM converts arguments, and the environment of managed servers, with the locale's character set.
  [[ $(locale charmap 2>/dev/null) == UTF-8 ]] || export LC_ALL=C.UTF-8
  read -r -a user_options <<<"${CUSTODY_JAVA_OPTIONS:-}"
  exec "$JAVA_HOME/bin/java" "${jvm_options[@]}" "${user_options[@]}" -cp "$class_path" dev.custody.cli.Main "$@"
}
