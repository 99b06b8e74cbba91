# A script's later steps were done by another build

**Showed.** The program was upgraded while a script ran. It exited 0 with the work of two builds. If it was stopped, neither build would resume it.

**Found by.** A tester of the operator's chores.

**Cause.** Each step starts the program by its path. Builds were compared only for a step that was saved already.

**Fix.** The script tells each step's engine which digest its first step found. Another build refuses before it saves anything.

**Test.** `test_nor_does_one_script_go_on_with_a_program_that_has_been_replaced` in `python/tests/test_faults.py`.

**Cost.** Such a script stops, and needs the earlier build to go on.
