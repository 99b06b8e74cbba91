# `--assume-unchanged` has to be given again if its launch saved nothing

**Showed.** An edit of a table was accepted with the option, and that launch failed on the same task as before. The next was refused for the same edit.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** Saved work is held against the table of the launch that has saved its last phase. A launch that saves none leaves no trace of what the user has accepted.

**Open.** Not mended. Giving the option again keeps all work.

**Test.** Expected to fail: `known_issues::saved::assume_unchanged_lasts_though_its_launch_saves_nothing`.

**Cost.** One refusal, which names the option.
