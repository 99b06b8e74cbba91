# Links to `$LOGSTEP_OUT`, and within it, led nowhere

**Found by** an independent test.

**Showed.** After `ln -s "$LOGSTEP_OUT" results`, writes through the link failed, and before a `;` the files were lost. In Python, an absolute link within `logstep.out()` failed the step from a call's second key on.

**Cause.** The folder is made once a call names it, and a link's target was no name. A worker moves later keys' files before links are followed.

**Fix.** A link's target makes the folder too. The worker points such links at their files' new places.

**Tests.** A row of `fence::ordinary_tools_give_what_they_give_without_a_fence`, and `test_a_link_to_a_keys_own_file_is_published_as_a_copy`.

**Cost.** A worker lists each later key's folders once more.
