# A client's cache could hide a moved output or an edited lane

**Showed.** A rerun just after `mv` on another machine exited 0 with no output. That is [mended](../launch/mounts-11-sealed-folder-deleted.md) where the parent's listing is fresh, but NFS may keep a listing for a minute.
A sheet of over 1,000 files is checked against such listings too, so a rerun may pass a lane that has just been edited. Neither has been tried on NFS.

**Found by.** A review of the guides, which list these as assumptions. They break P11 and P47.

**Cause.** The client answers from its cache.

**Fix.** *The lane.* Every file of a sheet is opened for its stamp, as those of a small one were. That also serves resumes and `--reuse`. Stamping from listings is deleted.

*The output.* Linux's clients of NFS and FUSE ask their server about a name that is about to be made, whatever they have cached. So `whereabouts::occupant` first tries to link `/` to the output's name, and to that of each
folder above it. That always fails, and needs no right to write. On libfuse's passthrough file system, with names and listings kept for a day, a rerun exited 0 before this and exits 1 now. It has not been tried on NFS.
A Python script does the same as it starts. It did not at first, and a tester showed that on MooseFS.

*A client that keeps a file's attributes even when it is opened,* as with `nocto`, still hid the edit. So a stamp is now one `statx` with `AT_STATX_FORCE_SYNC`, and no open. By its source, Linux's
NFS client sends that to the server whatever the mount's options. It has not been tried on NFS. Where the kernel lacks the call, the file is opened as before.

**Test.** Both tests in `caches`. A preloaded library stands for the client. In Python, `test_a_rerun_notices_a_moved_output_though_its_client_keeps_the_name`.
Also `reuse::a_rerun_notices_an_edited_lane_on_a_mount_with_nocto`.

**Cost.** Each listing of a file takes one request, where a folder's listing did. The nodes share them, beside the work. In a finished job's rerun, one host makes them all.
A look at the output takes a request for each step of its path.
