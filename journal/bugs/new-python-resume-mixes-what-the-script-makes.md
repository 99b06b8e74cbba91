# A Python resume can mix two versions of what each launch makes anew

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

**Mended in part.** The script runs under [the watcher](../python-scripts.md) too, so what its programs and libraries read counts. So do its arguments, and the variables that it names. A file that it makes counts by its checksum.

**Open.** A resume mixes two versions, with status 0, if a value reaches functions only as a package's setting (`json.V = ...`), and the script has it from a folder's
listing, a test for a file, its standard input, a variable that its code does not name, or a file that it read before `import logstep`. The watcher sees the first two, but
scripts also test for their own markers and list folders for later steps, so comparing them would refuse many sound resumes. An argument is also missed if its old and new
values each equal that of one of the job's options. Pass such a value in `shared`.

**Test.** `test_a_resume_does_not_mix_versions_of_what_the_script_makes_of_a_file` and the tests after it, in `python/tests/test_resumes.py`. The one for listings is expected to fail.

**Cost.** A harmless argument, or a time in such a file, takes `assume_unchanged`.
