#!/bin/bash
# Runs a test with processes of its own: it sees no other test's, and leaves none behind. Process ids then
# repeat from test to test, so it also gets its own folders for what programs name after them.
# Without root, it only runs the test.
#   apart.sh COMMAND...
set -euo pipefail

if (($$ != 1)); then
  unshare --pid --mount true 2>/dev/null || exec "$@"
  # Under /tmp, so that it is on the same kind of file system.
  own=$(mktemp -d /tmp/test.XXXXXX)
  trap 'rm -rf --one-file-system "$own"' EXIT
  chmod 1777 "$own"
  unshare --pid --mount-proc --kill-child "$0" "$own" "$@"
  exit
fi

own=$1 checkout=$(realpath "$(dirname "$0")/..") built=$(realpath "$(dirname "$2")/../..")
shift
for needed in "$checkout" "$built"; do
  if [[ $needed == /tmp/* ]]; then
    mkdir -p "$own${needed#/tmp}"
    mount --rbind "$needed" "$own${needed#/tmp}"
  fi
done
mount --rbind "$own" /tmp
mount -t tmpfs tmpfs /dev/shm
cd "$PWD"
# This shell stays, as the first process, to reap orphans.
env --unset TMPDIR "$@"
exit
