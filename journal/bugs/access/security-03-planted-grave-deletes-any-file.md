# Every Python job deleted whatever a planted `checksums.tsv` named

**Showed.** Another account left `.out.replaced/1/checksums.tsv` on a shared scratch, with the path of a file in the
owner's home. The job deleted it.

**Found by.** The review of security, at bc4a6a6.

**Cause.** Every folder of that name was taken for a grave, and its list could name any path.

**Fix.** Graves lie in a private folder, whose name has the state folder's random id. Each is named for the digest of
its list, and is emptied only if that matches. Only plain files directly in it are deleted, through the open folder.
Anything else is kept and named.

**Test.** `test_a_planted_grave_deletes_nothing` in `python/tests/test_safety.py`.

**Cost.** A grave keeps its `checksums.tsv` for good.
