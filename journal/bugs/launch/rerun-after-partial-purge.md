# A finished release got different verdicts after a partial purge

**Showed.** A sample had been topped up since its batch, and then lost a lane. The rerun passed with `--overwrite`, and failed without it, or with `--dry-run` beside it.

**Found by.** An independent test of the operator's tools, at 52e3c77f.

**Cause.** Those two listed the sample afresh, and took the listing's refusal for their own.

**Fix.** The output decides, as it does where a listing differs.

**Test.** `superseded::a_topped_up_release_stands_after_a_partial_purge_whatever_the_options`.

**Cost.** None.
