# Goes before every command, on one line, and reports any stage of a pipeline that fails.
#
# `set -o pipefail` would not do. It overlooks `a | b; c`, and it takes SIGPIPE (141) for a failure,
# which turns `if a | grep -q b` false. These traps look at each pipeline's statuses instead.

# The command may redirect its stderr, so keep the original.
exec {_ls_stderr}>&2;
_ls_report() { printf '\0logstep stages: %s\0' "$*" >&$_ls_stderr; trap - EXIT; exit 1; };

# The shell ignores every stage but the last.
_ls_check_early() { local s; for s in "${@:1:$#-1}"; do ((s == 0 || s == 141)) || _ls_report "$@"; done; };

# A last stage has failed, and nothing like `||` or `if` deals with that. A lone command that
# merely returns an error is the script's own business.
_ls_check_last() { local s=${!#}; ((s == 141 || ($# == 1 && s <= 128))) || _ls_report "$@"; };

# Before each command, look at the pipeline before it. Each subshell needs an EXIT trap of its own.
_ls_before() {
  (($# < 2)) || _ls_check_early "$@";
  [[ ${_ls_pid-} == "$BASHPID" ]] || { _ls_pid=$BASHPID; trap '_ls_check_early "${PIPESTATUS[@]}"' EXIT; };
};

# A simple command that keeps `$?`. See blind_spots.rs.
_ls_nothing() { return $?; };

trap '_ls_check_last "${PIPESTATUS[@]}"' ERR;
trap '_ls_check_early "${PIPESTATUS[@]}"' RETURN;
set -ET;

# Only simple commands set off the DEBUG trap, and in `(a) | while b; do c; done` this shell runs none.
_ls_before;
trap '_ls_before "${PIPESTATUS[@]}"' DEBUG;
