# `--assume-unchanged` must be repeated until a launch saves something

**Showed.** An edit was accepted, and that launch saved nothing. The next, without the option, was refused.

**Found by.** An independent test.

**Cause.** A resume starts from the table of the launch that last saved work.

**Open.** Not tried. Giving the option again keeps the work.

**Test.** Expected to fail: `known_issues::commands::an_edit_stays_accepted_though_that_launch_has_saved_nothing`.
