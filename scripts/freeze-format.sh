#!/bin/bash
# Prints the schema of the types that this tree stores in a state folder. At a release, save it as
# crates/protocol/src/stored/format-N.json, for the N of `log::FORMAT`, and list it in schema.rs beside that.
set -euo pipefail
cd "$(dirname "$0")/.."
lines=$(cargo nextest run --workspace --locked --lib --no-capture -E 'test(every_shape_of)' |
  grep -o 'schema: .*' | cut -d' ' -f2- | LC_ALL=C sort -u)
twice=$(cut -d' ' -f1 <<<"$lines" | uniq -d)
if [[ -n $twice ]]; then
  echo "two stored types are called $twice give one a prefix, by the macro \`stored\`" >&2
  exit 1
fi
echo '{'
sed '$!s/$/,/' <<<"$lines"
echo '}'
