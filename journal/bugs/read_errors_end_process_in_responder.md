# A short outage of all disk reads ended the process

Case: `tests/cases/09-disks/read_errors_end_process_in_responder.py`, which is also the test. A model tester found it on commit 89fd733; 1ef112a exits too.

**Symptom.** While every read failed with EIO for a few seconds, the node exited with "answer a rejoining peer" instead of waiting.

**Cause.** A node that waits for an unreadable file answers rejoin probes from its WAL, and a read error of that WAL ended the supervisor.

**Fix.** The responder logs a read error or a lack of file descriptors, and drops the message. The peer repeats it, which reopens the WAL. A failed write still ends the process.
No test covers the lack of file descriptors.

**Cost.** A rejoining peer gets no answer from this node during the outage.
