# A Python resume could mix two versions of what each launch makes anew

**Showed.** The script gets a number from a file or an argument, which changes between a stop and its resume. The output
had pairs from both versions if the number reached the functions only as a package's setting, such as NumPy's print
precision; in an HDF5 file that the script writes; or in a written file of over 1 MiB, whose size and samples stayed the
same.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** What the script itself read was not noted, h5py's files were not seen, and large files were only sampled.

**What stayed open in 0.1.0.** All three are mended where the number comes from a file: those that the script reads now count
(`_script_reads`). An HDF5 file counts like any other. A large file that the script has written has a checksum, which
counts if the arguments differ, since an archive holds the time at which it was made. What remains is an argument or a
variable that only becomes a package's setting, and a variable that changes a large file between its samples. An attempt let the variables that the script reads count like its arguments. It refused resumes with another number of threads or hosts, and was taken out.
`job.py 1` and `job.py 2` look the same whether the number is set in a library in C, and must be refused, or is the
number of processes for the script's own plots, and must resume. Pass such a value in `shared`, where it is compared.

**Mended in part.** The script runs under [the watcher](../../python-scripts.md) too, so what its programs and libraries read counts. A file that it makes counts by its checksum.
A resume still mixed two versions, with status 0, if a value reached functions only as a package's setting (`json.V = ...`), and came by one of the ways below.

**Closed.**

| The value comes from | Now |
| --- | --- |
| A listing, or a test for a file | All that the watcher sees counts: names, absences, sizes and links. What the job itself has changed is left out |
| Standard input, or another descriptor that the script was given | It counts by its content, if inotify shows that it was read |
| A variable that the code does not name | The script starts again in the frozen environment. One that cannot is refused |
| A file that was read before `import logstep` | The watch now begins before the import starts the script again, so it sees all |
| An argument that equals an option's value | It counts, unless it also names that option |
| A file that the script also touches or rewrites | What it read counts, unless the script itself had left that there |
| An edit that keeps the date of a file of over 64 MiB | The change time counts too, unless `trust_dates` is given |
| A hidden file in the home folder | It counts, as it does for tasks. Caches, histories and credentials are known by their names, and any other takes `assume_unchanged` |
| An edit between the starts of two hosts | Each script compares what it has seen with the lead's record, and fails if that differs |

**What cannot be observed is refused.** A module cannot learn what its process did before it was loaded, and to run that code again would repeat its effects. Nor can it learn what came from a terminal,
or from a pipe whose writer was still running, unless it stands in between, and then it would take input that was meant for the next command. In those cases the first launch warns, and a resume needs `assume_unchanged`.

**Outside the contract,** short of refusing sound resumes too. The design review's verdict puts the listings of the working folder and of import folders outside, and exempts `logging`. [The guide](../../../docs/python.md#what-must-stay-the-same) leaves these out, and `test_known_mixes.py` expects the first to fail. Each is a pair of scripts that make the same system calls, of which one must resume and the other must not.

- `glob("*.fq")` and `json.V = len(os.listdir())` both list the working folder, in which each launch leaves a `slurm-N.out`. Any `import` does the same to the folders on `sys.path`. An attempt let that listing count. It noticed a new `b.fq`, but also refused a resume for a new `slurm-2.out`, and was not kept.
- With `--threads 2`, one script passes the number to `Job`, and another to a library in C as well.
- One `stat` gives a date, an owner and a mode, whether or not they are used, [as for commands](../commands/new-stream-written-file-not-compared.md).
- A script reads a marker or a log that the job has written. It may only print that, or make a setting of it.
- A notebook has no first line and no fixed text. A setting that is typed into a cell comes from no input at all, and one that a library keeps in C cannot be read back.

**Test.** `python/tests/test_script_inputs.py`, and `test_a_resume_does_not_mix_versions_of_what_the_script_makes_of_a_file` with the tests after it in `python/tests/test_resumes.py`.

**Cost.** A harmless argument takes `assume_unchanged`. So does a new note in a folder that the script lists, and a mended input of another size that the script has tested for, since one `stat` serves both `exists` and `getsize`.
