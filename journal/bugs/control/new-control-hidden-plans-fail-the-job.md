# A leader whose folder of plans was hidden failed the job on all hosts

**Showed.** In the simulator, an empty folder was mounted over `plans` on the leader's host as it resumed a job. Every
host exited 1, with "cannot read ... .basis".

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** After an error the leader looked for a wrong mount only over the folders that hold work.

**Fix.** It checks those of the plans and of the log too, as a witness does, and so resigns.

**Test.** `sick_hosts::a_leader_whose_plans_are_hidden_hands_over`.

**Cost.** A few more requests, after an error.
