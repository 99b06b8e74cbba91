# `--assume-unchanged` had to be repeated until a launch saved something

**Showed.** An edit of a table was accepted, and that launch saved nothing. The next, without the option, was refused.

**Found by.** Two independent tests.

**Cause.** A resume starts from the table of the launch that last saved work.

**Fix.** A launch leaves the versions that it has accepted beside that table (`used/accepted`). They count as vouched for while they are unchanged.

**Test.** The last two of `vouching.rs`, and `used_files::the_users_word_covers_no_later_edit`.

**Cost.** One small file for each such launch.
