# A link in a `#!` line, and six rare calls, hid a file from the tracer

**Showed.** `#!/project/current/bin/sh` was pointed at another version, and the resume mixed both. Edits were also missed behind `/proc/PID/cwd`, `/proc/thread-self`, `RESOLVE_IN_ROOT`, `AT_EMPTY_PATH` with a name, `open_tree` and file handles.

**Found by.** An independent test.

**Cause.** Only the running program's resolved path was noted, and those calls were not decoded.

**Fix.** Each `execve` notes the interpreters and the loader by their written names. The calls are decoded.

**Test.** Nine rows of `used_files::CHANGES`.

**Cost.** A filter cannot see whether a name is empty, so the C library's `fstat` now stops too, for about 20 µs.
