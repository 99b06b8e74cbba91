# Slurm hosts that share a machine made one vote

**Showed.** Under `rig/slurm.sh`, whose hosts have one machine's name, a Python job could never replace its output.

**Found by.** The review of users' own jobs, at bc4a6a6.

**Cause.** Hosts vote by `launcher::host_name`, which ignored the name that Slurm gives.

**Fix.** It gives the launcher's name, as the roster does.

**Test.** `launchers::hosts_of_one_machine_go_by_slurm_s_names`.

**Cost.** None.
