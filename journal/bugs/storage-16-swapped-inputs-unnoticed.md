# Inputs of one size and date could change places unnoticed

**Showed.** A resume mixed the saved work of one file with another file's content, and exited 0. It is also `known` 10.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** A file's version was its size and its date.

**Fix.** Every input's version has a checksum of its first, middle and last 4 KiB, which survives `chmod` and
`cp -p`. A listing stores it with a hash of the inode's number and change time, and a later one reads only the lanes where those differ
(`listing/excerpts`). `stream` takes a checksum of all of a file that has up to 1 MiB, or that planning reads anyway: with `--task-lines`, or if it
is compressed.

Shared files and `stream`'s large plain files go by the bytes that were really read (`launch/edits`). Each phase's record has the CRC of each shared file as it was loaded, and
one sum of its tasks' checksums, which adds up in the tree. A launch reads a file again only if its inode or change time differs, and then only the tasks of the phases that it is in.
`--overwrite` gives up just the phases whose sums differ.

A tester found more. A plain file was not summed if its task began with a compressed one: now it is. A phase was passed unchecked if one of its inputs had rightly changed, and a damaged old record or a missing
old plan refused the job even under `--overwrite`. Now no old plan is needed, and tasks whose sum is lost or cannot be matched count as edited. One passing error ended the reading: now it is waited out for 30 s.

A `--whole-files` task noted no sum if its mapper opened the file for itself, or stopped early: now the rest is read.

*While the job runs,* each reader holds its file to the planned change time (`api::KnownFile`), by the `fstat` that it made already. If that is new, it compares the checksum or the
excerpts. Unless those cover the file, the attempt fails, and the next launch judges as above. A task that has a file to itself needs one version only while it reads.
To compare the sums before the seal would spare that stop, but have the leader read all input again in a commit that would be taken for stalled.

*Lanes have no checksums,* so a new change time counts as an edit until the user says otherwise, with a `mkdir` that keeps all work (`listing/touched`, `api::Excuse`).
`cp -p` of the same bytes and of edited ones leave the same inode, and only reading a
petabyte tells them apart. Up to 512 MiB of a source are read, and pass if each is one sound gzip stream, whose CRC is among its excerpts. `--overwrite` discards no lane's work on such a doubt.
An earlier rule, which let a new mode or inode explain a new change time, missed two of three hidden edits.

*For `--reuse`,* the evidence has a hash of every 4 MiB of each lane, and of its change time (`archive/contents`). The task that takes a sample from evidence reads those of its files whose change time is new, and fails
if one differs. It cannot have the sample aligned instead, since the listing has decided that, and to read them there would fall to the planning host.
The hashes come from a second reading, which at first was not checked, and could vouch for a later version. The task now fails if a file has changed between its start and the end of that.

**Open.** Once that task is saved, the job's only input for the sample is its evidence. So its rerun or resume goes by the lanes' size, date and excerpts. The next `--reuse` notices.
That task also passes on a host that lacks the lanes' mount, since they may have been archived, and a refusal elsewhere is retried there. Putting the number of touched files in the listing's item was tried.
It stopped the wrong answer on three hosts. But a `chmod` of the lanes, or archiving them after one, then changed the item, and the rerun was refused as a changed job. A campaign's resume makes the same comparison, so it was taken out.
The excerpts are also all there is on a mount that makes up change times, once the user has given the excuse, and for lanes whose old listing is damaged.

The reading is part of planning, and gives no signs of progress. So the first host is excluded, until it passes a trial, if another with the input in its cache plans far sooner. In the rerun of a finished job, hosts that wait
for a long check begin their own. The answer is right in both.

**Test.** `edits.rs` among the process tests, and `files_of_one_size_and_date_that_change_places_are_noticed_and_copies_of_them_are_not` with the tests after it in
`views.rs`, and `large_files::the_slices_of_a_lane_never_mix_two_versions_of_it`. The last three in `reuse.rs`. Expected to fail, in `known_issues::inputs`: `the_rerun_of_a_reuse_notices_an_edit_that_keeps_a_lanes_size_date_and_excerpts`,
`reuse_notices_such_an_edit_though_the_lanes_are_hidden_from_its_task`, and `a_host_that_reads_saved_input_again_more_slowly_than_another_is_not_excluded`.

**Cost.** An open and three small reads of each file, on each host that lists it first. For ten million pairs of files that is 80 million requests and 250 GB
a lister, beside the work, whose petabyte takes a billion reads. `rehearsal.rs` makes 234,000 requests for 103,200 lanes, where 27,000 did. A later launch
opens no lane of a large source. After `chmod -R` or a copy, one launch opens all again, as does each rerun of a finished job, on one host. An item has two more fields.

`stream` hashes its input as it reads it. A phase's record has a set of tasks, a sum and a CRC for each shared file more. After a `chmod` or a copy, each planning host reads the whole log and the saved
input of those files, as it reads all compressed input at every launch. So does each rerun of a finished job. The index of `call` has checksums of its own, and is not read again.
Tasks that cannot be checked after a `chmod` or a copy take `--overwrite`, and are done again: all of them, if the job had finished. A lost record makes all earlier sums unsure.
A `--whole-files` task reads all of its file, even if the mapper wants only a header.

A `chmod` as the job runs stops it, if it hits a lane of several slices, a shared file that is being loaded, or an input of `stream` of over 1 MiB, other than a whole file. A mapper that makes a hard link to such an input
needs the excuse, which `--serial` cannot take, and so does a host with a copy of its own. So does the resume of a campaign whose lanes have been touched, and a rerun once it has finished.
A listing has nine more bytes for each file, and `stream`'s plan 16.

Each task of `call` reads its share of its lane a second time, for the hashes. That is meant to come from the client's cache, and doubles the reading where there is none. The evidence has format 4, and 2 MB more for each terabyte.
After a `chmod` or a copy of all lanes, one `--reuse` reads them all, in one task for each sample, on eight threads. `--task-timeout` must allow for that.
