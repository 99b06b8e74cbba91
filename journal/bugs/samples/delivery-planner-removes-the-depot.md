# A planner that failed removed the hidden folder of another's launch

**Showed.** A job was started twice. One planner launched, with copies for its deliveries. The other met an error, and the job then failed with "cannot create DIR/.deliver.logstep-…".

**Found by.** Fresh seeds of the simulator.

**Cause.** A planner removed that folder if its trial of links failed, and it was still empty.

**Fix.** It stays after an error.

**Test.** `delivered_folders_are_whole_right_and_final`, among the simulator's seeds, showed it at seed 700000000083.

**Cost.** A refused launch may leave an empty hidden folder, which the next one removes.
