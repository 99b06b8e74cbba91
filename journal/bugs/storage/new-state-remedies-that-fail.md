# Two errors gave a remedy that did not work

**Showed.** For an output without its `checksums.tsv`, the advice was `--overwrite`, which is refused. After `serial=True`, a Python script was told to choose another `--output`.

**Found by.** A tester of operations.

**Cause.** In both, nothing proves that the folder is the job's, so the refusal is right.

**Fix.** The errors say what to move or remove.

**Test.** `publishing::the_remedy_for_an_output_without_its_list_works`, and `test_the_remedy_for_steps_that_a_serial_run_has_left_works`.

**Cost.** None.
