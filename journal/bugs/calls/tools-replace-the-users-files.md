# `simulate`, `demo` and `index` replaced the user's files

**Showed.** After one `simulate --reference ref.fa --output .`, a second without `--reference` made `ref.fa` a made-up genome. A second `demo` deleted the user's files in its `calls`. `index` replaced any `.l2b`, `.mbw`, `.kmers` or `.seeds` file beside the reference.

**Found by.** A review.

**Cause.** A mark in the folder vouched for every name. `index` asked nothing.

**Fix.** `simulate` writes in a hidden folder, and its mark lists each file with its size and date. Before it moves any, it refuses a name that is taken by anything else. `demo` gives `call` `--overwrite`, and deletes only calls that have lost their state folder and are exactly its own. `index` refuses such files unless its manifest is there or they equal the new ones, and keeps a manifest in place throughout, so that a killed run can be repeated.

**Test.** `an_earlier_simulation_vouches_for_no_file_that_the_user_has_put_there_since`, `the_demo_deletes_no_calls_but_its_own` and `another_programs_file_is_not_replaced`.

**Cost.** A folder that 0.2.0 has simulated, or one that was copied without its dates, is refused. While a simulation is made again, both take space.
