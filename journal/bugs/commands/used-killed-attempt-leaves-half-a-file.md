# An attempt that is killed leaves half a file, which the next one uses

**Showed.** A reducer staged a table by `[ -e /tmp/T ] || copy >/tmp/T`. The copy used no processor for 20 s, so the attempt was killed. The next took the half for the whole, and the job exited 0 with a wrong answer.
It also happened in shared folders and in Python, after SIGTERM to one host, or Ctrl-C or `kill -9` and a resume. 0.2.0 does the same.

**Found by.** Two independent tests.

**Cause.** Nothing recorded which files a killed attempt was still writing. The table of changes does not say which attempt has made one, and a made file is entered only with the next save.

**Fix.** A task writes only into folders of its attempt's own, and [the fence](../../fence.md) refuses any other change. A name that an attempt makes in `/tmp` is refused to all others.
Under `--host-path` and `--unwatched` nothing is promised.

**Test.** `half_files`.

## The fix before that, which was deleted

Before an attempt creates or empties a file that it has looked for, the watcher puts up a sign in the state folder (`watch/halves`, `used/begun`). It takes that down once no process of the attempt has the file open.
The writer is lost if its attempt has been ended, if its node or its launch is gone, or if its task has another attempt. So nobody has to outlive a kill, which an earlier fix by dates needed.
An attempt that reads, renames or looks for a lost writer's file fails, unless it makes the file anew or goes on with it. The message says how to list all such files. Nothing is removed for the user.

An independent test of the fix found that a refused attempt's own files let the next one pass, so those now get signs too. It also had sound jobs refused.
So a sign now knows its file's inode, unless both were copied. Only descriptors for writing count. Names such as `x.lock` and `x.log` get no sign, and a look is excused if the attempt goes on to a draft beside it.

A retry still took for whole:

- a file that was closed before the kill, as between `>f` and `>>f`, or by a program that failed or raised;
- one that was not begun by `>`, `"w"`, `"x"` or their like, or that the killed attempt had not looked for. What it has appended is there twice;
- one that it reads and then replaces, as `sed -i` does, or opens for an update. Programs that check or continue their own partial files make the same calls;
- one that it does not read, if that had been open for under 0.3 s, is named like a log, or lies in a folder that it has listed, or if it goes on to an unrelated draft beside it;
- one whose folder it renames, since a sign goes by the path;
- a folder that a refused attempt has made from half a file, or a file named like a lock or a log;
- one in a `--host-path`, or of another Python step or state folder.

**Cost.** A job that would have gone on with half a file stops. So does one whose file was closed in the last 0.1 s before the kill, or has been mended in place, or is an open lock of another name, until `--assume-unchanged` names it.
So does a task that takes the next free number for its output, as in `try0` and `try1`, and renames nothing.
Each such file costs a small one in a single folder, while it is open. Each file that an attempt creates, or uses and that is newer than the job, costs a look there. Nodes that start once there have been signs look for older files too. Signs are not synced, so a power cut may lose one.
