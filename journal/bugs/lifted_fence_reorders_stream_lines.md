# A failed or canceled switch reordered a stream

Case: `lifted_fence_reorders_stream_lines`. A review predicted it, and a model tester showed it on release 0.3.0.

**How it showed.** A stream got lines 1 to 1500 committed, 1501 to 1626 `timeout`, and the rest committed. After the documented resend, its key held the value of line 1626 instead of 2500.

**Cause.** The leader answered a fenced request with `timeout` and went on with its submission, in which the lifting of the fence overtook later lines. The forwarder had the same fault: it resent only the requests without any answer, so a line whose reply was lost travelled without its undecided predecessor. `out_of_order` let later lines pass too.

**Fix.** After an answer that decides nothing, the leader answers the rest of the submission at once and decides none of it. The forwarder withdraws such answers when it resends. [400](../decisions/400-order-is-decided-in-one-place.md) has the options.

**Test.** `sequencer/TestOrderMatchesSerialExecution`, which fails without either half.

**Cost.** A leader of release 0.3.0 or earlier still has the first fault during a rolling upgrade.
