# Hosts' scripts could differ in a pipe, and a notebook in its settings

**Showed.** Hosts of one launch did not compare what they read from a pipe or before `import logstep`. A notebook's resume missed a package's new setting.

**Found by.** A review of the documented limits.

**Cause.** What could not be observed stopped a script's resume, and nothing else.

**Fix.** Several hosts, and a notebook's resume, need `assume_unchanged` too. Pipes whose writers have ended are compared between hosts.

**Test.** `test_several_hosts_take_the_users_word_too` in `python/tests/test_script_inputs.py`, and the test after it.

**Cost.** Those scripts must import logstep first and read files, or give their word. So must a cell that is run again without `overwrite=True`.
