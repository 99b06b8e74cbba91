# Each unsaved task takes about 1 KB outside `--memory`

**Showed.** `stream` with 400,000 tiny tasks took two nodes of 32 MiB to 244 to 300 MiB. 0.1.0 took 16.

**Found by.** An independent test.

**Cause.** By the code, `node/receipt_book` keeps the receipts of unsaved tasks outside the pool, and copies them for a save. Only `--save-every` bounds their number.

**Open.** Not yet tried. A node should report how full its book is, and the leader start a save for that, as it does for time.

**Test.** `known_issues::memory::the_receipts_of_very_many_unsaved_tasks` is expected to fail.
