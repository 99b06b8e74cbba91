# A client's cache can hide a moved output or an edited lane

**Showed.** A rerun just after `mv` on another machine exited 0 with no output. That is [mended](mounts-11-sealed-folder-deleted.md) where the parent's listing is fresh, but NFS may keep a listing for a minute.
A sheet of over 1,000 files is checked against such listings too, so a rerun may pass a lane that has just been edited. Neither has been tried on NFS.

**Found by.** A review of the guides, which list these as assumptions. They break P11 and P47.

**Cause.** The client answers from its cache.

**Open.** No fix has been tried for listings. To open each of ten million files, or to wait out the cache, would cost every rerun that much. Wait a minute between such a change and the rerun.

**Test.** None, not even an expected failure.

**Cost.** None.
