# `--reuse` trusted a damaged manifest

**Showed.** One flipped bit made evidence of narrow targets pass for that of wide ones: 25 variants for 65, with status 0.

**Found by.** An independent test, at d7890a5b.

**Cause.** The manifest was held against `checksums.tsv` only to find CRAM files, and a mismatch was no error.

**Fix.** A manifest that a sound list contradicts is damaged. So `--reuse` refuses it, and `--overwrite` aligns again and keeps the old output. Without a list it still cannot be checked.

**Test.** `one_key::a_manifest_that_is_damaged_into_another_key_is_refused`.

**Cost.** Each reused folder's list is read.
