# A short outage at a launch, or a new mount, ended the job

**Found by.** Independent tests, with a file system in user space that fails for some seconds. Saved work was kept in each case.

| Showed | Cause | Fix |
| --- | --- | --- |
| 3 s of `ENOSPC` while a launch was planned, or 20 s of `EIO` while the index loaded, failed all hosts | Those calls were repeated for 4 s at most | They get the 30 s that all other work does. Planning is repeated as a whole, and another host may overtake it meanwhile |
| `EIO` on the index said that it was missing | Any error was taken for absence | Only "not found" is |
| With BAM input, 8 s of `EIO` used up a task's four attempts | `tempfile` drops an error's number | Scratch files are opened without it (`samples/src/scratch.rs`) |
| After a remount, a job with relative paths exited "with other inputs" | Its working folder was the old mount's, and had no path any more | Each process enters it again by its path, if that leads to the same inode (`linux/working_folder.rs`) |
| A `touch` of the state folder during a launch failed all hosts | The job's own plan was judged by its date | Its checksum is enough |
| An error in reading the reference's letters killed the planning host by `SIGBUS` | It mapped that file on shared storage | It reads the layout, and the bases 64 KiB at a time as they are asked for (`Genome::read`). To read them all would have cost each planner 750 MB |
| Storage that was read-only for a moment failed the job | That is far more often a wrong `--output`, and was refused at once | It gets the 4 s of a hiccup (`errors::outlast_at_launch`) |

**Test.** `launch_outages`.

**Cost.** A disk that stays full, or an index that stays unreadable, fails a launch after 30 s instead of at once, and a read-only `--output` after 4 s. Each call of a job's code takes one `getcwd`.
