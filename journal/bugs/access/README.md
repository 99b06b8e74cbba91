# Access and other accounts

- [A closed output folder was opened to its whole group](access-closed-folder-opened-to-its-group.md)
- [Colleagues were shut out](access-colleagues-shut-out.md)
- [`--deliver` ignored a default ACL](access-delivery-ignores-default-acl.md)
- [A renamed sample's delivered folder was open, though its old one was closed](access-renamed-folder-is-open.md)
- [Another account could have `logstep index` overwrite the owner's files](new-state-index-follows-a-planted-link.md)
- [`chmod g+rx` on the state folder lets the group write in it](new-state-opened-folder-is-writable.md)
- [A new output had the group and ACL of the folder around `--state`](new-state-output-takes-access-from-the-state.md)
- [A state folder that another account has made is used](security-01-foreign-state-folder.md)
- [A script unpickled steps that another account had left, and opened up a private output](security-01-python-foreign-state-folder.md)
- [The clean-up follows links that a member of the group has planted](security-02-cleanup-follows-links.md)
- [Every Python job deleted whatever a planted `checksums.tsv` named](security-03-planted-grave-deletes-any-file.md)
- [Nodes took any process for their Python worker](security-04-stranger-takes-worker-socket.md)
- [A CRAM overflowed the heap, and a small BAM took a gigabyte](security-05-cram-overflows-heap.md)
- [Between hosts that share an address, a stranger could forge messages](security-06-link-forged-at-one-address.md)
- [An output that its owner has closed becomes readable by all](security-07-private-output-opened.md)
- [A stranger who took a dead node's port ended its whole host](security-08-node-port-taken.md)
- [Silent connections used up a low limit on open files](security-10-silent-connections-use-up-files.md)
- [Another account could keep a host's tasks from meeting](security-11-local-socket-taken.md)
- [`verify` never returned if a named pipe stood in a file's place](security-13-verify-hangs-on-pipe.md)
- [An index or evidence whose checksums were forged crashed the job](security-14-forged-checksums.md)
- [A file's name could command the user's terminal](security-15-terminal-escapes.md)
- [A swap of two names opens a file that the user had closed](swap-of-names-opens-a-closed-file.md)
- [Other hosts' umask opened patients' files](other-hosts-umask.md)
- [More shards, a swap of names or a rename opened closed data](new-names-open-closed-data.md)
- [Releases and delivered folders named other patients](results-name-other-patients.md)
- [Work was saved in a folder that another account had put in the job's place](new-state-folder-swapped.md)
- [In a container, a new output got its folder's former group](container-misses-a-new-group.md)
- [A withdrawn patient stayed in a release under an old name](withdrawn-patient-stays-under-an-old-name.md)
