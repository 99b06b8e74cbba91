# A Python resume can mix two versions of what each launch makes anew

**Showed.** The script reads a number from a file, which is edited between a stop and its resume. The output has pairs
from both versions if the number reaches the functions only as a package's setting, such as NumPy's print precision;
in an HDF5 file that the script writes; or in a written file of over 1 MiB, whose size and samples stay the same.

**Cause.** What the script itself reads is not noted. A file that it has just written has a new date in every launch.
If only C opens that file, it may be a log, and gets a warning. If it is large, it is only sampled.

**Open.** Counting all that the script reads would refuse jobs whose file of options also has the number of nodes.
Counting all that it writes would refuse those that name their log. Reading large files whole is untried: each worker
would read each, even where its tasks need one page. Pass such a value in `shared`, where it is compared.

**Test.** `test_a_resume_does_not_mix_versions_of_what_the_script_makes_of_a_file` in `python/tests/test_resumes.py`,
which is expected to fail.

**Cost.** None.
