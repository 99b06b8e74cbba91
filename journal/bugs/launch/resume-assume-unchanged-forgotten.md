# `--assume-unchanged` had to be given again if its launch saved nothing

**Showed.** An edit of a table was accepted with the option, and that launch failed on the same task as before. The next was refused for the same edit.

**Found by.** An independent test, at 96c0ee4b.

**Cause.** That of [the same bug as another test found it](../commands/used-word-lapses.md).

**Fix.** See there.

**Test.** `vouching::assume_unchanged_lasts_though_its_launch_saves_nothing`.
