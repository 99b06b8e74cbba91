# A leader that lost its file server for a second ended all hosts

**Showed.** So it did if its client said `ENOTCONN`, `ESHUTDOWN` or `EHOSTDOWN`, as those of GlusterFS, Lustre and CIFS do.

**Found by** a tester of the engine.

**Cause.** Only `EIO`, `ESTALE`, `EINTR` and `ETIMEDOUT` were taken for errors that may pass, or be one host's.

**Fix.** So is every error of a connection.

**Test.** `sick_hosts::so_does_one_whose_client_says_for_a_moment_that_it_has_lost_its_server`.

**Cost.** A client that has died for good is waited for as one that gives `EIO` is: for up to 30 s as a host starts.
