# A damaged record or plan barred all saved work

**Showed.** One of the log's last records was cut short, and the job refused to resume. So it did for a damaged plan, table of used paths or file of variables, for the listing or manifest of a sample whose lanes were archived, and for a Python script's records.

**Found by.** A review, at 96c0ee4b, and a sweep that cut or removed each file of a stopped job in turn.

**Cause.** Each was stored once. Skipping a record is not sound, since it may have discarded work or released files.

**Fix.** Each has a spare, which is read if the file is damaged or gone (`store/spare`). A record's spare is written only once the record is durable, and is not synced, so the commit protocol is as it was.
A position that has a spare counts as taken.

**Tried first.** On paper: each record carrying the one before. That needs no second file, but leaves the last one bare. Two copies within a file outlast no truncation.

**Test.** `spares.rs` among the process tests.

**Cost.** A second file for each record, plan, listing, table and manifest of samples, and one more look-up at each look at the log's end. Each append to a table is written twice and read once.
If both copies are lost, or an earlier release wrote the file, the job is refused as before. A script's records and its history have checksums and spares too, so each line of that is written twice.
