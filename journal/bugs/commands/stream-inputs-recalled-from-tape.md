# `stream` read every input at every launch

**Showed.** A rerun with nothing changed read each file, and so recalled it from tape.

**Found by.** An independent test.

**Cause.** Planning looks at both ends of a plain file, and reads all of a compressed one.

**Fix.** The plan keeps what it has learnt. The next takes that for each file whose stamp is the same.

**Test.** `ordinary_use::inputs_whose_tasks_are_saved_are_not_read_again_and_so_may_be_on_tape`.

**Cost.** Up to 13 bytes of plan for each file. After a `chmod`, or under another build, files are still read.
