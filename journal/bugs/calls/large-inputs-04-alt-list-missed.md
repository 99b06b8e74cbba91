# One failed look at the list of ALT contigs lost their calls

**Showed.** One `ESTALE` on the planner, or one `ENOENT` on a node, gave exit 0 and none of the 20 calls under an ALT contig.

**Found by.** The review of large inputs, at bc4a6a6.

**Cause.** The planner looked for `ref.fa.alt` twice, and took any error for absence. Each node looked again, and chose its
aligner in the same way. A pattern was also taken for one if its `stat` as a plain path failed.

**Fix.** The planner reads the list once, and the plan has its contigs and the kind of index. A node that misses a file of that
kind fails. A broken link to the list is an error. Only "not found" counts as absence in a pattern, and an error of listing is no
longer cached, where it had failed all three tries of a source.

**Test.** `only_the_planner_reads_the_list_and_a_broken_link_to_it_is_an_error`,
`an_index_that_has_lost_a_file_is_not_taken_for_another_kind` and `a_folder_that_could_not_be_listed_is_tried_again`.

**Cost.** A few kilobytes of plan.
