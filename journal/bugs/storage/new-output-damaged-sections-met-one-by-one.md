# The rounds of a join met damaged sections one by one

**Showed.** With a section missing from each of three files, the first report named one. Each report is a repair of its own, and an epoch fails at its twenty-first. And an outage that hid many sections
was taken for damage, eight times in each launch, since it showed only a few at a time.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** Since [files are joined in rounds](large-outputs-02-assembly-restarts-from-zero.md), a step has only a few files, and it ended the assembly at its first damaged section.

**Fix.** A damaged section at first only gives its file a wrong sum. All such files are tried again in one round, after the others, and that round reports the damage.

**Test.** `damaged_sections_of_many_rounds_are_reported_together`.

**Cost.** A repair starts only when the sound files have been joined. So does the blame for a host that alone finds sections damaged, and the files that it has spoilt are joined twice.
