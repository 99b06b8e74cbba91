#!/bin/bash
# Installs what the tests of tables import, and Debian lacks. It comes from PyPI, into target/test-packages.
set -euo pipefail

folder=$(realpath "$(dirname "$0")/..")/target/test-packages
# These work with Debian's NumPy and pandas.
versions=(pyarrow==21.0.0 polars==2.2.0 polars-runtime-32==2.2.0 duckdb==2.0.1)

mkdir -p "$folder"
exec 9>"$folder/lock"
flock 9
if [[ $(cat "$folder/versions" 2>/dev/null) != "${versions[*]}" ]]; then
  rm -rf "$folder/site-packages"
  /usr/bin/python3 -m venv --clear "$folder/pip"
  "$folder/pip/bin/pip" install --quiet --no-deps --target "$folder/site-packages" "${versions[@]}" >&2
  echo "${versions[*]}" >"$folder/versions"
fi
