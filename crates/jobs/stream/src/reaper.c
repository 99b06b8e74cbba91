/* Is loaded into a command's shell, where it sees every child end, whatever text has started it.
 *
 * In text that logstep has rewritten, a check follows each program, and tells `_ls_seen` its status.
 * So a failure that no check sees comes from text that bash has run in some roundabout way. Nothing is
 * known of whether that text deals with the failure, so the attempt fails. */

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { REPORTS = 197, PROCESS_IDS = 1 << 22 };

/* By process id, the status with which a watcher ends, having judged it. All subshells share this.
 * It is null until the command starts, and in any other program. */
static unsigned char *judged;

/* A child's failure that is yet to be seen. It means nothing to a subshell that inherits it. */
static struct { pid_t shell; int status; } unseen;

/* The file that `source` is about to open, if any. */
static char sourced[4096];

static int unseen_status(void) { return judged && unseen.shell == getpid() ? unseen.status : 0; }

/* Fails the attempt if a failure is yet to be seen, and is not this one. */
static void account_for(int status) {
  int failure = unseen_status();
  if (failure && failure != status) {
    char report[64];
    int bytes = snprintf(report, sizeof report, "%clogstep stages: %d unseen", 0, failure);
    _exit(write(REPORTS, report, bytes + 1) < 0 ? failure : 1);
  }
  unseen.status = 0;
}

/* A shell that waits would outlive a SIGINT that its child has caught. But a scheduler may send that to
 * every process, and a child that then ends with 0 has not done all its work. So the shell dies of it. */
static pid_t wait_unless_interrupted(pid_t which, int *how, int options) {
  struct sigaction own, fatal = {.sa_handler = SIG_DFL};
  if (!judged || options & WNOHANG || sigaction(SIGINT, NULL, &own) || own.sa_handler == SIG_IGN)
    return wait4(which, how, options, NULL);
  sigaction(SIGINT, &fatal, NULL);
  pid_t child = wait4(which, how, options, NULL);
  sigaction(SIGINT, &own, NULL);
  return child;
}

/* The shell calls this from a signal handler too, where `dlsym` would not be safe. */
pid_t waitpid(pid_t which, int *result, int options) {
  int how;
  pid_t child = wait_unless_interrupted(which, &how, options);
  if (child <= 0) return child;
  if (result) *result = how;
  if (!judged || !(WIFEXITED(how) || WIFSIGNALED(how))) return child;
  int status = WIFEXITED(how) ? WEXITSTATUS(how) : 128 + WTERMSIG(how);
  if (status && status != judged[child]) {
    account_for(0);
    unseen.shell = getpid();
    unseen.status = status;
  }
  judged[child] = 0;
  return child;
}

/* A shell that ends with its child's status passes the failure on. */
void exit(int status) {
  account_for(status & 255);
  ((void (*)(int))dlsym(RTLD_NEXT, "exit"))(status);
  _exit(status);
}

int execve(const char *path, char *const arguments[], char *const environment[]) {
  account_for(0);
  int failed = ((__typeof__(execve) *)dlsym(RTLD_NEXT, "execve"))(path, arguments, environment);
  /* This process goes on to run a script that has no `#!`, which is the user's own to check. */
  if (errno == ENOEXEC) judged = NULL;
  return failed;
}

/* Gives `source` the rewritten text under the file's own name. */
int open(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, int) : 0;
  va_end(rest);
  if (*sourced && !strcmp(path, sourced)) {
    *sourced = 0;
    int text = dup(196);
    if (text >= 0) return text;
  }
  return ((__typeof__(open) *)dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}

/* What bash gives to a builtin, and what it expects of one. */
struct words { struct words *next; char **word; };
struct builtin { char *name; int (*run)(struct words *); int flags; char **help, *usage, *handle; };
enum { ENABLED = 1 };
static char *no_help[] = {NULL};

/* `_ls_seen STATUS`, or `_ls_seen STATUS last` from a watcher. The first call starts the watch. */
static int seen(struct words *words) {
  if (!judged) {
    void *shared = mmap(NULL, PROCESS_IDS, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (shared == MAP_FAILED) return 1;
    judged = shared;
  }
  int status = words ? atoi(*words->word) : 0;
  if (unseen.status) account_for(status);
  if (status && words->next) judged[getpid()] = status;
  return 0;
}

/* `_ls_source FILE`: see `open`. */
static int source(struct words *words) {
  return !words || snprintf(sourced, sizeof sourced, "%s", *words->word) >= (int)sizeof sourced;
}

struct builtin _ls_seen_struct = {"_ls_seen", seen, ENABLED, no_help, "", NULL};
struct builtin _ls_source_struct = {"_ls_source", source, ENABLED, no_help, "", NULL};
