# What could not be read was taken to be absent

**Showed.** By reading: about thirty looks at a path took any error for "not there", among them guards of deliveries and of users' files.

**Found by.** A review, at 96c0ee4b.

**Cause.** `Path::exists`, `is_dir` and our own two like them return no error.

**Fix.** Those two are gone, and clippy forbids the standard ones outside tests. `fs::if_present` takes only "not found" and "not a folder" for absence. Clippy cannot see `metadata(..).ok()`, so that is still for reviews.

**Test.** `make lint`.

**Cost.** None.
