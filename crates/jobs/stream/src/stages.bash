# Goes before every command, on one line, and reports any stage of a pipeline that fails.
#
# `set -o pipefail` would not do. It overlooks `a | b; c`, and it takes SIGPIPE (141) for a failure,
# which turns `if a | grep -q b` false.

# The command may redirect its stderr, so keep the original.
exec {_ls_stderr}>&2;
_ls_tell() { local IFS=' '; printf '\0logstep stages: %s\0' "$*" >&$_ls_stderr; };

# The arguments are a status and, in a pipeline, the stage's number and the number of stages.
_ls_fail() { _ls_tell "$@"; trap - EXIT; exit 1; };

# A status is harmless if it is SIGPIPE's, and nobody reads this shell's output any more. Such a pipe
# is in error, which `read -t 0` takes for ready. A file is always ready.
_ls_had_enough() { (($1 == 141)) && [[ -p /dev/fd/1 ]] && read -t 0 <&1; };

# Makes this shell the watcher of the subshell that it runs next: see watchers.rs. It holds the
# stage's output open, so the next stage cannot have ended for lack of input. The arguments are the
# least status that is a failure, and the stage's place.
_ls_watch() { local s=$?; _ls_least=$1 _ls_place="${2-} ${3-}"; trap '_ls_judge $?' EXIT; return $s; };
_ls_judge() {
  trap - ERR;
  # With its stage still running, the watcher has been killed in the stage's place.
  _ls_kill_below $BASHPID && return;
  _ls_had_enough $1 && exit 0;
  (($1 < _ls_least)) || _ls_fail $1 "$_ls_place";
};
_ls_kill_below() {
  local IFS=' ' child children=;
  { read -r children </proc/$1/task/$1/children; } 2>/dev/null || :;
  for child in $children; do _ls_kill_below $child || :; builtin kill $child 2>/dev/null || :; done;
  [[ $children ]];
};

# A last stage has failed, and nothing like `||` or `if` deals with that. A lone command that
# merely returns an error is the script's own business.
_ls_check_last() {
  local s=${!#};
  _ls_had_enough $s && return;
  (($# == 1)) || _ls_fail $s $# $#;
  ((s <= 128)) || _ls_fail $s "${_ls_place-}";
};

# The rest is for pipelines that have no watchers, as in an `eval` or a file that is sourced. It
# looks at their statuses afterwards, when it is too late to tell where a SIGPIPE came from.
_ls_check_early() {
  local s stage=0;
  for s in "${@:1:$#-1}"; do
    ((++stage));
    ((s == 0 || s == 141)) || _ls_fail $s $stage $#;
    ((s == 0)) || _ls_tell unjudged;
  done;
};

# Before each command, look at the pipeline before it. Each subshell needs an EXIT trap of its own.
_ls_before() {
  (($# < 2)) || _ls_check_early "$@";
  [[ ${_ls_pid-} == "$BASHPID" ]] || { _ls_pid=$BASHPID; trap '_ls_check_early "${PIPESTATUS[@]}"' EXIT; };
};

# Ends an `eval`, so that the trap sees its last pipeline. It keeps `$?`.
_ls_nothing() { return $?; };

trap '_ls_check_last "${PIPESTATUS[@]}"' ERR;
trap '_ls_check_early "${PIPESTATUS[@]}"' RETURN;
set -ET;

# Only simple commands set off the DEBUG trap, and in `(a) | while b; do c; done` this shell runs none.
_ls_before;
trap '_ls_before "${PIPESTATUS[@]}"' DEBUG;
