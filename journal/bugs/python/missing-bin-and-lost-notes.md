# A missing bin was written as a huge interval, and lost notes failed each resume

**Showed.** With a column of `pd.cut` as the key, the missing bin was read back as an interval of -2^63, with status 0. And once `inputs/tables` was purged, each resume ended in a bare `FileNotFoundError`. Both came with the one schema for each input.

**Found by.** An independent test.

**Cause.** The script read the files' schemas before pandas had told Arrow of its intervals, so the guard for those saw plain structs. A note was read without the check that other records have.

**Fix.** pandas' types are registered before a schema of pandas' is read. A lost note is refused like any other lost record.

**Test.** The last two of `test_tables.py`.

**Cost.** The tasks of a lost note are not done again, so the job must start afresh.
