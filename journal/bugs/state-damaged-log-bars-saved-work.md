# A damaged record or plan bars all saved work

**Showed.** One of the log's last records is cut short. The job refuses to resume until it is restored. So it does for a damaged plan, or table of used paths.

**Found by.** A review, at 96c0ee4b.

**Cause.** Each is stored once. Skipping a record is not sound, since it may have discarded work or released files.

**Open.** Two ways were weighed, and neither was built. Two copies within the file would outlast a flipped bit, but no truncation or loss. A second file would, but adds a sync to each commit and a step to its protocol.

**Test.** Expected to fail: `known_issues::saved::a_job_resumes_though_a_record_of_its_log_is_damaged`, and Python's `test_a_damaged_step_is_done_again`.

**Cost.** Without a backup, the job starts afresh. No answer is wrong.
