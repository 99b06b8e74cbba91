# A refused first start later deletes the whole state folder

**Showed.** A first start was refused, and its host was paused as it tidied up. It woke after the mended job had saved work, and
took the state folder away.

**Found by.** The review of storage, at bc4a6a6.

**Cause.** It looked that the folder was unused, and then renamed and deleted it whole.

**Fix.** The folder is left. Any removal could come late, even that of the secret alone. The code that made a removed folder again
has gone too.

**Test.** `bad_input::a_refused_job_leaves_nothing_but_its_secret`.

**Cost.** A refused job leaves a folder with one small file.
