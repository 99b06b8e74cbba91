# A script that asked for its own file decided otherwise in a resume

**Closed** with [the contract for tasks and scripts](../../python-one-driver.md). These rules are deleted, and the promise is narrower: such a script does what plain Python does when it is run again. The cases are the table `ASKING` in `python/tests/test_script_files.py`. The rest of this page is about d638dbd3.

**Showed.** With status 0, a resumed script left out a header, chose `run1` beside its `run0`, or skipped a result that a kill had cut short.

**Found by.** An independent test of the guard on a script's files.

**Cause.** A resume runs the script's code again, and that finds what it has made before. Looks at such files did not count, since pandas looks before it writes.

**Fix.** The history has each name that the script has made, and whether it has closed that file (`python_script/made`). When a resume finds one, a signal asks the script whose code is looking. Its own counts, and a shell's. The resume is stopped before it:

- makes a name like that of one which it has asked for or listed, where the earlier launch made none;
- writes anything, having asked for a file that only a later part of the script has filled;
- changes anything, having *kept* the answer as a value. The source shows that (`_questions`): the answer goes into a loop's condition, an argument or a container, or chooses between constants.

It also fails, at its next step or its exit, if any code has looked at a file that was cut short, and the script has not written that again.
So it does if a small file for which it has asked comes out otherwise before a saved step. That file is put back. Questions about the entries of a folder that it has listed do not count.

| Tried | Result |
| --- | --- |
| Hide or remove the script's files, so that it gets the first answer | Not built. `if exists(model): load, else: train` would train another model, overwrite the first, and void the steps that used it. |
| Refuse every such question | Not built. It refuses each cache, and `if not exists(folder): mkdir`. And a cache that is then named in `assume_unchanged` is no longer checked for an edit or a cut. |
| Refuse to write anew any file that was asked for | Refused scripts that only say that they overwrite it, or that sort a listing by `isfile`. |
| Once it has asked for its own file and read that, compare the small files that it writes again before a saved step | Built, and not kept. It refused the test's script, but also a sound cache beside a file of timings, or beside one from `gzip.open`, which holds the time. And it missed the wrong answer if the first launch had stopped before it wrote that file. |
| Compare all that each launch writes | Not built. A PDF or a table of timings differs in each. |

**Was open,** short of refusing every cache, for an `if` whose branches compute different things. Take `x = load() if exists(cache) else train()`, where `train` writes the cache and `x` goes into a later file.
If both give the same `x`, this is a cache, which the guide allows, and the job must resume. If not, it must be refused. Only to run `train` again would tell, and that writes over what saved steps have used. Plain Python, stopped and run again, takes the same branch.

Nor can a marker be told from a file whose host was lost within 40 ms of making it, before anything was written. Both are empty, and neither was seen open.

**Test.** `test_a_script_does_nothing_else_for_finding_its_own_file` and the tests after it, in `python/tests/test_script_files.py`. `test_what_a_script_learns_of_its_own_file_gets_into_no_other` is expected to fail.

**Cost.** Two more lines of history for each file that the script makes. An unedited script is refused, until `assume_unchanged` names the file, if it asks at its start for a result that it writes later, or keeps an answer that does not matter.
