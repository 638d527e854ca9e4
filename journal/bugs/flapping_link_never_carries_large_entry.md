# A flapping link never carries an entry that outlasts its connections

**Fixed** by the [peer session and its measured limits](../decisions/205-peer-session.md). The text below describes the build that had the bug.

- **Found by:** a model tester wrote the case for [another bug](flapping_link_restarts_copy_of_uncommitted_entries.md). A model developer found this cause when it still failed after that fix.
- **How it shows:** no leader is elected in 70 s. The source sends the same part of 1.4 MB repeatedly, over a link of 800 kB/s that is cut after every 2 s. No loss was seen.
- **Cause:** a part has at least one whole entry, and a cut discards a partly received message.
- **Why it is open:** a fix must divide an entry among messages, which changes the protocol. None was tried.
- **Test:** the case of this name, an expected failure. It passes if no two writes share an entry.
