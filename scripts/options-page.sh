#!/bin/bash
# Prints docs/options.md, from the program's own help.
#   options-page.sh PROGRAM >docs/options.md
set -euo pipefail

# The help wraps at the terminal's width, and names the program as it was called.
help_of() { (COLUMNS=100 exec -a logstep "$program" "$@" --help) | sed 's/ *$//'; }

program=$1
echo '# Options'
echo
echo 'This is what `logstep COMMAND --help` prints. `scripts/options-page.sh` makes the page, and a test keeps it current.'
printf '\n```text\n%s\n```\n' "$(help_of)"
for command in $(help_of | sed -n '/^Commands:/,/^$/s/^  \([a-z][a-z-]*\) .*/\1/p' | grep -vx help); do
  printf '\n## logstep %s\n\n```text\n%s\n```\n' "$command" "$(help_of "$command")"
done
