# `verify` passed two delivered folders whose names were swapped

**Showed.** `DIR/A` held sample B, and the reverse.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** Each folder was held only against its own list.

**Fix.** A folder fails if it has the name of another sample in the destination. A copy under any other name passes.

**Test.** `superseded::verify_names_delivered_folders_whose_names_are_swapped`.

**Cost.** None.
