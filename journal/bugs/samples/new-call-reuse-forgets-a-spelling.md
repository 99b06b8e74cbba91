# Evidence that was reused under another spelling forgets its first one

**Showed.** Back under the first spelling, a pattern had lost a file and the sample had a new row. It was called from 350 reads where its evidence had 3,200, with status 0 and the usual warning.

**Found by.** A tester of the last fixes.

**Cause.** A pattern was known only by its spelling. The inventory keeps one, and a reuse replaces it.

**Fix.** Two patterns are now also the same if one is the other made absolute or relative, or if they agree from the first wildcard on and have a file in common
(`sheet/origin.rs`). That holds through any link or move. Keeping every spelling would have made the evidence depend on its history, and missed a spelling that is new.
A pattern that has none of its old files, and leads to another folder or through another link, is a new row: nothing tells it from one.

**Test.** `reuse::no_spelling_of_its_folder_hides_that_a_pattern_has_lost_files`.

**Cost.** Moving some of a pattern's files to another folder is no longer a way to do without the rest. The refusal says what is. The inventory keeps its size, but one of its hashes has a new meaning.
