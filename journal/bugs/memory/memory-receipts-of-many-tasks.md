# Each unsaved task takes about 1 KB outside `--memory`

**Showed.** `stream` with 400,000 tiny tasks took two nodes of 32 MiB to 244 to 300 MiB. 0.1.0 took 16.

**Found by.** An independent test.

**Cause.** `node/receipt_book` kept the receipts of unsaved tasks outside the pool, and copied them for a save. Only `--save-every` bounded their number. The leader then loaded all of a phase's at once.

**Fix.** The book spills: once accepted tasks have 2,048 receipts, the next mapper writes them to the file that their phase will name. The leader loads 16 such files at a time.

**Test.** `memory::the_receipts_of_very_many_unsaved_tasks`.

**Cost.** A synced file for each 2,048 receipts, where there was one for each node and phase. Those of a node that is lost stay in `receipts/`, at about 40 KB each.
