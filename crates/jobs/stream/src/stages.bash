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
  builtin local _ls_status="$?" _ls_tested="$1" _ls_stage=1 _ls_stages="$(($# - 2))";
  for ((; _ls_stage < _ls_stages; _ls_stage++)); do
    builtin shift;
    (($1 == 0)) || _ls_fail "$1" "$_ls_stage" "$_ls_stages";
  done;
  if [[ $_ls_tested != tested ]] && _ls_was_killed "$2"; then _ls_fail "$2"; fi;
  [[ ! ${_ls_reaper-} ]] || builtin _ls_seen "$2";
  builtin return "$_ls_status";
};

# Makes this shell the watcher of the subshell that it runs next. It holds that one's output open,
# so the next stage cannot have ended for lack of input. The arguments are whether the status is
# tested, which statuses are failures (`errors`, `question` or `signals`), and the stage's place, or
# 0 and 0.
_ls_watch() { _ls_found=$? _ls_options=$- _ls_watched=("$@"); builtin set +e; };

# Starts that subshell, and gives it back what its watcher found.
_ls_restore() { [[ $_ls_options != *e* ]] || builtin set -e; builtin return "$_ls_found"; };

_ls_return() { builtin return "$1"; };

# Ends the watcher. An early stage whose reader has had enough counts as a success.
_ls_judge() {
  builtin set -- "$?" "${_ls_watched[@]}";
  [[ ! ${_ls_reaper-} ]] || builtin _ls_seen "$1" last;
  if _ls_had_enough "$1"; then (($4 == $5)) || builtin exit 0;
  elif [[ $2 == tested || "$1 $2 $3" == "1 asked question" ]]; then :;
  elif [[ $3 != signals ]]; then (($1 == 0)) || _ls_fail "$1" "$4" "$5";
  elif _ls_was_killed "$1"; then _ls_fail "$1";
  fi;
  builtin exit "$1";
};

# Has logstep rewrite the text on its stdin, and prints the result: see watchers/late.rs. In a shell
# that has lost touch with logstep, the text stays as it is.
_ls_ask() {
  if { builtin printf '\0logstep rewrite: %s %s %s\0' "$BASHPID" "$1" "$2" >&197; } 2>/dev/null;
  then builtin read -r -u 195 _;
  else [[ $1 != *source ]] || builtin read -r _; command -p cat;
  fi;
};

# Goes before `eval` or `source`. The arguments are which it is, whether its status is tested, and
# its own, and `$_`. It leaves the text to run in `_ls_text`, and what to give to `source` in `_ls_file`.
# Those are arrays, which `set -a` does not export.
_ls_read() {
  builtin local _ls_status="$?" _ls_kind="$1" _ls_tested="$2" _ls_folder _ls_rest="${PATH-}:" IFS=' ';
  builtin set -- "${@:3:$#-3}";
  [[ ${1-} != -- ]] || builtin shift;
  _ls_text=("$*") _ls_file=("$@");
  if [[ $_ls_kind == *source ]]; then
    builtin set -- "${1-}";
    while [[ $1 != */* && $_ls_rest ]] && builtin shopt -q sourcepath; do
      _ls_folder=${_ls_rest%%:*} _ls_rest=${_ls_rest#*:};
      [[ ! -f ${_ls_folder:-.}/$1 || ! -r ${_ls_folder:-.}/$1 ]] || builtin set -- "${_ls_folder:-.}/$1";
    done;
    [[ -r $1 && ! -d $1 ]] || { _ls_text=(""); builtin return "$_ls_status"; };
    _ls_text=("$(command -p cat -- "$1" && builtin echo .)") || _ls_fail $?;
    _ls_text=("$1"$'\n'"${_ls_text%.}") _ls_file[0]=/dev/fd/196;
  fi;
  _ls_text=("$(_ls_ask "$_ls_kind" "$_ls_tested" <<<"$_ls_text" 194>&1 195<> <(:))") || _ls_fail $?;
  if [[ $_ls_kind == *source && ${_ls_reaper-} ]] && builtin _ls_source "$1"; then _ls_file[0]=$1; fi;
  builtin return "$_ls_status";
};

# These catch the calls that the text does not show, as in `$runner ...`.
[[ -o posix ]] || {
  function eval { _ls_read hidden-eval "${_ls_tested-}" "$@" "" && :; command eval "$_ls_text"; };
  function source {
    _ls_read hidden-source "${_ls_tested-}" "$@" "" && :;
    command source "${_ls_file[@]}" 196<<<"$_ls_text";
  };
  function . { source "$@"; };
};

# Without that descriptor, a failure could go unreported.
_ls_found=$_;
[[ -p /dev/fd/197 ]] || { builtin echo '$BASH_ENV must leave descriptor 197 to logstep' >&2; builtin exit 1; };

# See reaper.c. Other shells and programs are not to load it. A bash that is linked statically cannot.
LD_PRELOAD=${LD_PRELOAD+${LD_PRELOAD/":$_ls_reaper"}};
[[ $LD_PRELOAD ]] || builtin unset LD_PRELOAD;
builtin export -n _ls_reaper;
{ builtin enable -f "$_ls_reaper" _ls_seen _ls_source && builtin _ls_seen; } || builtin unset _ls_reaper;

# The traps that `$BASH_ENV` has set get their checks too.
[[ ! ${BASH_ENV-} ]] || {
  _ls_text=("$(builtin trap -p)");
  if [[ $_ls_text ]]; then _ls_read traps '' "$_ls_text" ""; command eval "$_ls_text"; fi;
};
: "$_ls_found";
