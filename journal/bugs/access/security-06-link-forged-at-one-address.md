# Between hosts that share an address, a stranger could forge messages

**Showed.** Another account took a dead host's port, passed the survivor's handshake back to it, and wrote a frame that
said "complete". The host exited with 0, and there was no output.

**Found by.** The review of security, at bc4a6a6.

**Cause.** Any link to the caller's own IP address went without the cipher, and a call that expected no one in
particular accepted the caller's own answer.

**Fix.** Only a call from a node to a named node of its own host goes without the cipher; a node's identity now says
whose it is. A call that is answered by the caller itself is refused.

**Test.** `a_link_between_hosts_that_share_an_address_takes_no_forged_frame` and
`a_call_that_is_passed_back_to_the_caller_opens_no_link`, in `net`.

**Cost.** Hosts on one address pay for the cipher as others do. The links' version has gone up.
