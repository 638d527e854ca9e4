# Finalizing reordered the stream of a 0.2.0 outbox

Case `finalizing_reorders_stream_of_earlier_outbox`. A model tester found it.

**How it showed.** Of 32 lines, 18 got `unavailable` and the next 14 committed.

**Cause.** It was a regression of [another fix](chosen_id_of_outbox_form_is_shared_by_principals.md). The node applied the upgrade between two lines, and the leader rejects only the unconverted ones.

**Fix.** A submission ends after its unconverted entries, and the next one waits for their outcomes. Reading the cluster version once per group would have left a line with another kind of ID free to overtake them. Test: `service/TestNoLineOvertakesAnUnconvertedEntry`.
