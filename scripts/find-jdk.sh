# shellcheck shell=bash
# Sourced by the launchers: exports JAVA_HOME of a JDK 25, or exits with installation instructions.

is_jdk_25() {
  [[ -x "$1/bin/javac" ]] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"
}

find_jdk_25() {
  local candidate path_javac
  path_javac=$(readlink -f "$(command -v javac)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${path_javac%/bin/javac}" /usr/lib/jvm/* /opt/*jdk* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_jdk_25 "$candidate"; then
      echo "$candidate"
      return
    fi
  done
  return 1
}

if ! JAVA_HOME=$(find_jdk_25); then
  echo "custody: no JDK 25 found in JAVA_HOME, PATH, /usr/lib/jvm, /opt, ~/.sdkman or ~/.jdks." >&2
  echo "Install one (package openjdk-25-jdk or temurin-25-jdk, or https://adoptium.net), or set JAVA_HOME." >&2
  exit 1
fi
export JAVA_HOME

require_maven() {
  if ! command -v mvn >/dev/null; then
    echo "custody: mvn is not on PATH. Install Maven 3.8.7 or later (package maven)." >&2
    exit 1
  fi
}
