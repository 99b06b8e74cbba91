# A client's cache can hide a moved output or an edited lane

**Showed.** A rerun just after `mv` on another machine exited 0 with no output. That is [mended](mounts-11-sealed-folder-deleted.md) where the parent's listing is fresh, but NFS may keep a listing for a minute.
A sheet of over 1,000 files is checked against such listings too, so a rerun may pass a lane that has just been edited. Neither has been tried on NFS.

**Found by.** A review of the guides, which list these as assumptions. They break P11 and P47.

**Cause.** The client answers from its cache.

**Open.** Each case has a fix left to try, and neither has been tried. Meanwhile, wait a minute between such a change and the rerun.

- *The lane.* `stamps::of_all` opens each file of a small sheet, which gets past NFS's cache, and takes those of a large one from listings. A source of over 64 lanes that hold reads then has none read again whose listed inode and change time are the same. The rerun could open them all, at five requests for each of up to ten million files.
- *The output.* `whereabouts::occupant` opens the parent first, which has an NFS client ask its server, and believes the name only if the listing agrees. So it takes a client that keeps both in spite of that, as with `nocto` or some FUSE mounts.
  The rerun could make and delete a file in the output by its path. That reaches the server, but needs the right to write there, and a client may follow the moved folder's handle.

For both, a rerun on a network file system could look again once `CACHE_LIFE` has passed since it began. That is sure for any cache that lasts no longer, but a finished job would take a minute to exit.

**Test.** Expected to fail: both tests in `known_issues::caches`. A preloaded library stands for the client.

**Cost.** None.
