# A host whose reads give wrong bytes changes the answer

**Showed.** One of two hosts had a bit flipped in each read of a plain input, with no error. The job exited 0 with those bytes in its output. The same input as gzip was refused.

**Found by.** An independent test, once. It was then repeated.

**Cause.** Each stretch of an input is read once, and a plain file has no checksum to hold it against.

**What no fix can tell.** That host's calls give just what they would if the file held those bytes. Only a second host's reading of every byte could show it, at twice the load on storage, and `cat` on that host errs alike.
The promises cover hosts that stop, and damage to what logstep has stored, but not a machine that computes or reads wrongly. Compressed inputs carry checksums of their own.

**Test.** None.
