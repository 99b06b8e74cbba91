# If the leader dies in the last check, every host makes that check at once

**Showed.** Of 24 hosts, all 23 survivors were checking the sealed folder side by side. At 8,000 hosts each would open, and
perhaps read, the whole output.

**Found by.** A check of the fixes, by their author or by an independent reviewer. Which was not recorded.

**Cause.** A host that had taken part skipped the check of the inputs, and with it the rounds in which hosts take turns.

**Fix.** Such hosts take turns too, in rounds of their own, whose verdict says nothing of the inputs. Another host joins in after
5 s, and then ever more rarely.

**Test.** `sealing::survivors_take_turns_to_publish`.

**Cost.** An empty file for each host, if the leader dies after its seal.
