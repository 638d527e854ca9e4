# A child that was forked during `close` kept the outbox locked

It had no script. A model tester listed it as a lead.

**How it showed.** A test forked while `close` synced the files. The outbox could not be opened while the child lived.

**Cause.** The fork handler skips an outbox that is marked as closed, and closing a descriptor releases a `flock` only with its last copy. A child of a Go program has such a copy until its exec.

**Fix.** Both clients unlock the directory explicitly.

**Test.** `test_child_forked_during_close_holds_no_lock` in python/tests, and `client/TestClosedOutboxIsNotLockedByAChildProcess`.

**Cost.** None. The child still holds the lock if the parent is killed between that fork and the end of `close`.
