# shellcheck shell=bash
# Sourced by the scripts that build: exports JAVA_HOME of a JDK 25, or exits with installation instructions.

# shellcheck source=packaging/libexec/find-java.sh
source "$(dirname "${BASH_SOURCE[0]}")/../packaging/libexec/find-java.sh"
export_java_home javac

require_maven() {
  if ! command -v mvn >/dev/null; then
    echo "custody: mvn is not on PATH. Install Maven 3.8.7 or later (package maven)." >&2
    exit 1
  fi
}
