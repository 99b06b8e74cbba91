# A folder that was taken away before its record came twice, or passed for a stranger's

**Showed.** A leader was paused as a folder appeared, the user took the folder, and all hosts were killed. The resume delivered it again.
And if the user took a folder just after its rename and put it back later, the rerun of the finished job said that it "has not delivered" that one.

**Found by.** [An independent check](../../check-of-teams-of-several.md#repeated-after-the-fixes), and the simulator's seeds 220000001732 and 220000003879.

**Cause.** Both took the truth from the wrong place. A folder's mark was read from the destination, which is the user's as soon as the rename is done. And a stub counted by the launch that had left it, since a later one may have other inputs, and not by what it stood for.

**Fix.** The mark is that of the list which the node has packed. A stub has a label, a hash of that mark and of the folder's place. Any launch packs the parcel, and holds it back if a stub with the same label says that it has left.
Other inputs, settings or destinations give another label, so no rule has to know of them. A node that finds another job's folder in place removes its stub, which would have given that folder a wrong mark.

| Option | Outcome |
| --- | --- |
| Record first, and rename after | A successor would have to finish or withdraw another launch's parcels, under settings that it may no longer have |
| Planning reads the stubs, and counts them as delivered | A paused node may still rename after that. Only the leader, which closes the outbox, knows |
| Say in the guide that it can happen | That was done first. It narrowed the promise |

**Test.** `delivery::nor_does_it_come_again_after_the_loss_of_all_hosts_unless_it_is_asked_for`, and the one after it.

**Cost.** A parcel that has left unrecorded is packed once more. `--overwrite` delivers it again, as it does any folder that is gone.
