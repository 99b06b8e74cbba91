# A host that missed its mount for a second is never heard

**Showed.** The only host with some mount met `EACCES` or `ENOENT` there for one second, as a `stream` job started. It was excluded, and never came back, though it was sound from then on. All exited 0, and the output lacked that mount's files.

**Found by.** The check of the promises.

**Cause.** By reading: its answer loses the vote, and yet its table of mounts counts as heard. Its trial then fails in silence, since it finds more inputs than the launch has.

**Fix.** The [census](new-launch-sound-host-is-not-heard.md) asks it, excluded or not. A denial is no answer, what is absent is looked for again for four seconds, and the host is asked again for as long as the job runs.

**Test.** `it_is_heard_though_its_first_looks_are_denied_or_find_nothing` and the two after it, in `crates/cli/tests/processes/census.rs`.

**Cost.** That of the census.
