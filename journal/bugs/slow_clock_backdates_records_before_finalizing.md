# Until an upgrade from release 0.2.0 is finalized, a read by time trusts a record that one slow clock backdated beside a silent voter (open)

Case: `slow_clock_backdates_records_before_finalizing`. A model developer wrote it for a known limit of [decision 381](../decisions/381-reads-by-time-after-a-jump.md).

**Trigger.** Three upgraded nodes at cluster version 2. A key is written, and all nodes are killed. After 12 s two return, one with a clock that is 8 s slow. The time T is noted, and 2 s later the key is written again. The third node then returns.

**How it shows.** The read returned a write that was sent 2 s after its time. After finalizing, the same steps get 409 `time_uncertain`. A first script, whose slow clock was an hour behind and so before the last record, got the right value.

**Cause.** Before cluster version 3 no record can state a time bound, and no node knows the right time ([decision 167](../decisions/167-record-times-from-intervals.md)).

**Fix.** None is built.
