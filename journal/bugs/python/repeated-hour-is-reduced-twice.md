# The hour that the clocks repeat was reduced twice

**Showed.** Its counts were 90 and 30, where a plain loop has 120.

**Found by.** An independent test of the clients.

**Cause.** A task grouped keys by `==`, which passes over `fold`, and the shuffle by the time in UTC.

**Fix.** The encoding follows Python: both folds are one key, which equals no time of another zone. To group by the encoding alone would have given 60 and 60, unlike a plain loop. pandas' timestamps compare by UTC, and stay so.

**Test.** `test_the_hour_that_the_clocks_repeat_is_one_key_as_in_python`.

**Cost.** Two more look-ups of a zone for each such key. Work that an earlier release has saved has the old encoding for those hours, so do not resume it.
