# The tests themselves

- [The harness held up its own tests for seconds](flaky-07-harness-holds-up-its-tests.md)
- [Tests raced the jobs that they watched](flaky-08-tests-that-race-their-jobs.md)
- [One test's mount changed what another test's hosts did](flaky-09-tests-share-a-table-of-mounts.md)
