# shellcheck shell=bash
# Locates Java 25, which need not be the default java.

# Usage: find_java_home TOOL, where TOOL is java for a runtime or javac for a JDK.
find_java_home() {
  local tool=$1 candidate tool_path
  tool_path=$(readlink -f "$(command -v "$tool")" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${tool_path%/bin/"$tool"}" /usr/lib/jvm/* /opt/*jdk* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $candidate/bin/$tool ]] && grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      echo "$candidate"
      return
    fi
  done
  return 1
}

# Usage: export_java_home TOOL. Exits with installation instructions if no installation has TOOL.
export_java_home() {
  if ! JAVA_HOME=$(find_java_home "$1"); then
    echo "custody: no $1 of version 25 found in JAVA_HOME, PATH, /usr/lib/jvm, /opt, ~/.sdkman or ~/.jdks." >&2
    echo "Install a JDK 25 (package openjdk-25-jdk or temurin-25-jdk, or https://adoptium.net), or set JAVA_HOME." >&2
    exit 1
  fi
  export JAVA_HOME
}
