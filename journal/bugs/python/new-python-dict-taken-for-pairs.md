# A `Counter` of two-letter keys was taken for pairs

**Showed.** A map returned `{"AC": 3}`, which gave the pair `("A", "C")`, with status 0.

**Found by.** A tester of the clients.

**Cause.** Anything of two items unpacks as a pair.

**Fix.** A dict in the place of the pairs, or a string in the place of one, is refused by name. A tester showed that a dict of two items still passed for one pair, which is now refused too.

**Test.** `test_what_only_unpacks_like_pairs_is_refused`, in `python/tests/test_everyday.py`.

**Cost.** A dict whose keys are meant as the pairs must be made a list.
