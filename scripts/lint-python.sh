#!/bin/bash
# Runs ruff on the project's Python files, and mypy on those that are not tests. It leaves out the
# files in unlinted-python.txt. The tools come from PyPI, into target/lint. Run it from the root.
set -euo pipefail

tools=$PWD/target/lint
versions=(ruff==0.17.9 mypy==2.5.0)
if [[ $(cat "$tools/versions" 2>/dev/null) != "${versions[*]}" ]]; then
  /usr/bin/python3 -m venv --clear "$tools"
  "$tools/bin/pip" install --quiet "${versions[@]}"
  echo "${versions[*]}" >"$tools/versions"
fi

# By their names, or by their first lines.
python_files() {
  find . \( -name .git -o -path ./target -o -path ./scratch \) -prune -o -type f \
    \( -name '*.py' -o -executable -exec sh -c 'head -n 1 "$0" | grep -qa "^#!.*python"' {} \; \) \
    -printf '%P\n'
}
mapfile -t files < <(python_files | grep -vxFf scripts/unlinted-python.txt | sort)
mapfile -t sources < <(printf '%s\n' "${files[@]}" | grep -vE '^$|(^|/)(tests/|test_[^/]*$)')

if ((${#files[@]})); then
  "$tools/bin/ruff" check --no-cache "${files[@]}"
  "$tools/bin/ruff" format --no-cache --diff --quiet "${files[@]}"
fi
# Folder by folder, since a script imports what lies beside it.
for folder in $(printf '%s\n' "${sources[@]}" | xargs -r dirname | sort -u); do
  printf '%s\n' "${sources[@]}" | grep -E "^${folder#.}/?[^/]+$" | xargs "$tools/bin/mypy"
done
