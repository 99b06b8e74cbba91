# Tables' values changed on their way to `reduce`

**Showed.** With status 0, a DuckDB join of text and number keys found 14 rows of 1,000, and Polars' Enums became null. Times of day and zones vanished, a column `2022` became `"2022"`, and a FITS table's `False` arrived as 70. Categories got the order of the tasks, so sorts and maxima were wrong.
Ordinary frames failed after the whole map: over 127 categories in all, a column that is empty in one file, `pd.cut`, or a list under `ArrowDtype`.

**Found by.** Three independent tests, of the clients, of the libraries' manuals, and of public reports.

**Cause.** Arrow guessed each table's types, and united them in each bucket by its permissive rules.

**Fix.** [One schema for each input](../../python-table-schemas.md), by a short list of promotions. A column travels as plain values, and gets its own type back. Parquet files are united by the same rules.

**Test.** `python/tests/test_table_schemas.py` draws tables of five libraries. `SEEDS=500` draws more.

**Cost.** A step that only moves a pandas frame with a categorical column took about half as long again, since values travel in place of codes. Some steps that ran are now refused: the changelog lists them.
