# Goes before every command, on one line. watchers.rs puts the calls of these functions into it.
#
# `set -o pipefail` would not do. It overlooks `a | b; c`, and it takes SIGPIPE (141) for a failure,
# which turns `if a | grep -q b` false. Nor would traps: bash turns them off to the left of `&&`, and
# the command may set its own.
#
# `$?` is passed on. So is `$_`, by being the last argument of each call.

# The arguments are a status and, in a pipeline, the stage's number and the number of stages.
_ls_fail() {
  builtin printf '\0logstep stages: %s %s %s\0' "$1" "${2-}" "${3-}" >&197;
  builtin trap - EXIT;
  builtin exit 1;
};

# A status is harmless if it is SIGPIPE's, and nobody reads this shell's output any more. Such a pipe
# is in error, which `read -t 0` takes for ready. A file is always ready.
_ls_had_enough() { (($1 == 141)) && [[ -p /dev/fd/1 ]] && builtin read -t 0 <&1; };

_ls_was_killed() { (($1 > 128 && $1 <= 192)) && ! _ls_had_enough "$1"; };

# Follows a pipeline or a lone command. The arguments are whether its status is tested, and each
# stage's status. Stages have watchers, so here it is only those that can be found to have failed.
_ls_after() {
  builtin local _ls_status=$? _ls_tested=$1 _ls_stage=1 _ls_stages=$(($# - 2));
  for ((; _ls_stage < _ls_stages; _ls_stage++)); do
    builtin shift;
    (($1 == 0)) || _ls_fail "$1" "$_ls_stage" "$_ls_stages";
  done;
  if [[ ! $_ls_tested ]] && _ls_was_killed "$2"; then _ls_fail "$2"; fi;
  builtin return "$_ls_status";
};

# Makes this shell the watcher of the subshell that it runs next. It holds that one's output open,
# so the next stage cannot have ended for lack of input. The arguments are whether the status is
# tested, which statuses are failures (`errors` or `signals`), and the stage's place, or 0 and 0.
_ls_watch() { _ls_found=$? _ls_options=$- _ls_watched=("$@"); builtin set +e; };

# Starts that subshell, and gives it back what its watcher found.
_ls_restore() { [[ $_ls_options != *e* ]] || builtin set -e; builtin return "$_ls_found"; };

# Ends the watcher. An early stage whose reader has had enough counts as a success.
_ls_judge() {
  builtin set -- "$?" "${_ls_watched[@]}";
  if _ls_had_enough "$1"; then (($4 == $5)) || builtin exit 0;
  elif [[ $2 ]]; then :;
  elif [[ $3 == errors ]]; then (($1 == 0)) || _ls_fail "$1" "$4" "$5";
  elif _ls_was_killed "$1"; then _ls_fail "$1";
  fi;
  builtin exit "$1";
};

# The command may redirect its stderr, so keep the original.
_ls_found=$_;
exec 197>&2;
: "$_ls_found";
