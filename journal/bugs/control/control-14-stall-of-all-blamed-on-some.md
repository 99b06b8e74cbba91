# With over 16 hosts, a stall of all of them is blamed on some

**Showed.** Each save took 45 s on all 20 hosts, and sound hosts were excluded.

**Found by.** The review of the control plane, at bc4a6a6.

**Cause.** A report names only 8 delays, and those were taken for all that there were.

**Fix.** A stall is marked if most hosts were held up at the time, and then counts against none. A node whose last two
saves were slow is given longer.

**Test.** `health::tests::a_stall_of_most_hosts_counts_against_none_of_the_few_that_a_report_names`.

**Cost.** None.
