# A correction was ignored if its rows were spelt otherwise

**Showed.** A mix-up was put right in a batch with a row for each lane, and the FASTQ was archived. A release with a pattern took the first batch's evidence in silence. That batch's own command delivered the wrong CRAM again.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** Only evidence of the same rows was weighed.

**Fix.** Once files are gone, evidence of the sample's name is a rival if it has a further file whose path the rows would match (`archive/choice`). Evidence whose files are gone replaces no delivered folder from other files, whatever their paths, except after a swap of names.

**Test.** `superseded::a_correction_whose_rows_are_spelt_otherwise_is_a_rival_too`.

**Cost.** A top-up with other rows is refused, not taken, until the sheet has those rows. Files in a folder that the sheet does not name are still not the sample's.
