# Where the time goes

## The question

This was written before any machine was borrowed.

With 8,000 nodes on as many machines as we can get, up to 1,000, how far is `call --cram --gvcf` from the least time that its file server allows?
In which phases is the rest lost: in work, in a long tail, or in waiting? No version has run on more than 300 machines. One machine cannot tell,
since its hosts share their cores and pay nothing for a link or a request.
