# Folders are known across mounts by inode and change time alone

**Showed.** After `mkdir /scratch/me /project/me`, `--state /scratch/me/run1 --output /project/me/run1` was refused as nested. And while their parent changed thousands of times a second,
an output in a bind mount of the state folder passed the check in 10 runs of 60, and was deleted.

**Found by.** A tester of the fix that refuses such nesting. Before it, that output was always deleted.

**Cause.** The roots of two file systems may have the same inode, and one `mkdir` gives both the same time. And one folder's time may change between two looks.

**Open.** No fix has been tried. To compare devices too would mend both, but miss a second mount of one export. `touch` either root to get past the refusal.

**Test.** None, since each needs two events within one tick of the kernel's clock.

**Cost.** None.
