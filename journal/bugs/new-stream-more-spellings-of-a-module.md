# Three more spellings let `stream` mix two versions

**Showed.** With status 0: a table that a module finds by `Path(__file__).parent.parent`, an `import_module(` whose string is on the next line, and Perl's `require("h.pl")`.

**Found by.** A tester of the last fixes.

**Cause.** The search reads lines, and does not know these forms.

**Open.** No fix has been tried. Each such form can be added, but [no reading of the text finds all](new-stream-resume-mixes-unnamed-data.md).

**Test.** None yet, not even an expected failure. The tester's script showed it, and passed without the trigger.

**Cost.** None.
