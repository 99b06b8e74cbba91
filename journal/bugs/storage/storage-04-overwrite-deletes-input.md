# `--overwrite` deletes inputs that lie in the output

**Showed.** A sheet named a CRAM file in the old output. The job exited 0, and the only copy of those reads was gone. `stream`
mapped its own result again at each rerun.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** Nothing compared the inputs with the folder that was to be replaced.

**Fix.** `safeguards::check_inputs_outlive` resolves every input, script, shared file and listed file, and refuses one in the old output.
`--serial` and `--dry-run` do the same. `Job::path_of` says where a listed file lies.

**Test.** `publishing::an_input_in_the_old_output_is_refused`, `a_script_in_the_old_output_is_refused`, and `a_cram_file_in_the_old_output_is_refused`. Its evidence is no longer refused: `the_old_output_can_be_reused_in_place`.

**Cost.** `--reuse` of the output itself is refused; the guide asks for a copy. While an old output stands, the planning host
lists every source and resolves every file, about a request each.
