# Under `ssh`, what `~/.bashrc` printed went into the output of `stream`

**Showed.** Started as `ssh host logstep stream ...`, each task's output had the greeting of `~/.bashrc`. If that file redirected stderr, a failed stage went unseen.

**Found by** a tester of `stream`.

**Cause.** Debian's and Red Hat's `bash -c` reads that file, and not `$BASH_ENV`, if `SSH_CLIENT` is set and no shell is above it.

**Fix.** Commands are run by `bash --norc`.

**Test.** `commands_do_not_read_the_bashrc_under_ssh` in `streaming`.

**Cost.** None. The login's shell has read the file, and commands inherit what it exports.
