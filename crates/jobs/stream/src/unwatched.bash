# Goes before each command under --unwatched, on one line. It finds the failed stages of this shell's own
# pipelines in the foreground, by traps, and so not if the command sets those traps for itself.
#
# `set -o pipefail` would not do. It overlooks `a | b; c`, and it takes SIGPIPE (141) for a failure,
# which turns `if a | grep -q b` false.

_logstep_fail() {
  builtin echo "a stage of a pipeline has failed, or a program has been killed: exit status: $1" >&197;
  builtin kill -USR2 $$;
  builtin exit 1;
};

# The arguments are how many stages at the end are left to bash, each stage's status, and `$_`.
# The statuses from 132 to 139 are those of a crash or of SIGKILL.
_logstep_check() {
  builtin local left="$1" stages="$(($# - 2))";
  while builtin shift; (($# > 1)); do
    (($1 < 132 || $1 > 139)) || _logstep_fail "$1";
    (($1 == 0 || $1 == 141 || stages == 1 || $# - 1 <= left)) || _logstep_fail "$1";
  done;
  [[ ${_logstep_shell-} == "$BASHPID" ]] || {
    _logstep_shell=$BASHPID;
    [[ $BASHPID == "$$" && $(builtin trap -p EXIT) ]] ||
      builtin trap '_logstep_check 1 "${PIPESTATUS[@]}" "$_"' EXIT;
  };
};

# Every process inherits this copy, so its end shows that of the last.
exec 197>&2;
builtin set -ET;
builtin trap '_logstep_check 0 "${PIPESTATUS[@]}" "$_"' ERR;
builtin trap '_logstep_check 1 "${PIPESTATUS[@]}" "$_"' DEBUG RETURN;
builtin true;
