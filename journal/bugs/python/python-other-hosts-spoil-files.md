# Other hosts' scripts deleted, doubled or lost a job's files

**Showed.** On three hosts with no fault, a late host removed the next step's files, rows written to a memory map vanished, and appended rows came once for each host. A pretended rename deleted a later file.
A new first host went on writing to memory, or used what it had read back of another round. A replaced one woke, and wrote round 0 over the final model. All exited 0.

**Found by.** An independent test of the clients, and a review.

**Cause.** Another host's change was pretended if the lead had changed the same path, and let through otherwise. Appends always passed. Only the opening of a file was guarded.

**Fix.** The pretence is deleted. Another host's script [stops at its first change, and stands by](../../python-script-files.md#other-hosts). A new lead parts a file from its old holders before it empties it.

**Test.** `python/tests/test_against_plain_python.py`, `test_script_files.py` and `test_lead.py`.

**Cost.** A script that changes a shared file before its last step, and not under `is_first_host`, does the rest on one host. One that does so above its `with` block is refused. A file of each host's own needs `host_path`.
