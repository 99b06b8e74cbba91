# A script that asked for its own file decided otherwise in a resume

**Showed.** With status 0, a resumed script left out a header, chose `run1` beside its `run0`, or skipped a result that a kill had cut short.

**Found by.** An independent test of the guard on a script's files.

**Cause.** A resume runs the script's code again, and that finds what it has made before. Looks at such files did not count, since pandas looks before it writes.

**Fix.** The history has each name that the script has made, and whether it has closed that file (`python_script/made`). When a resume finds one, a signal asks the script whose code is looking. Its own counts, and a shell's. The resume is stopped before it:

- makes a name like that of one which it has asked for or listed, where the earlier launch made none;
- writes anything, having asked for a file that only a later part of the script has filled.

It also fails, at its next step or its exit, if any code has looked at a file that was cut short, and the script has not written that again.
So it does if a small file for which it has asked comes out otherwise before a saved step. That file is put back. Questions about the entries of a folder that it has listed do not count.

| Tried | Result |
| --- | --- |
| Hide or remove the script's files, so that it gets the first answer | Not built. `if exists(model): load, else: train` would train another model, overwrite the first, and void the steps that used it. |
| Refuse every such question | Not built. It refuses each cache, and `if not exists(folder): mkdir`. |
| Refuse to write anew any file that was asked for | Refused scripts that only say that they overwrite it, or that sort a listing by `isfile`. |
| Compare all that each launch writes | Not built. A PDF or a table of timings differs in each. |

**Open.** The answer may still get into another file's content, or choose a name after the last saved step. Plain Python, stopped and run again, does the same.
No rule on calls can end that: a script that loads its cache and then writes a timing makes the same calls as one that writes down whether it had the cache. A loop that skips finished samples makes the same as one that looks for a free number.
A file passes for whole if its host was lost within 40 ms of making it, with nothing written, or if an exception closed it that soon.

**Test.** `test_a_script_does_nothing_else_for_finding_its_own_file` and the three after it, in `python/tests/test_script_files.py`. The last of them is expected to fail.

**Cost.** Two more lines of history for each file that the script makes. An unedited script that asks, at its start, for a result that it writes later is refused, until `assume_unchanged` names that.
