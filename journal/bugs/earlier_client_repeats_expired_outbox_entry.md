# An earlier client repeats an outbox entry whose claim has expired

Case `earlier_client_repeats_expired_outbox_entry`. A model found it while adding [claims for those clients](earlier_client_repeats_outbox_entry.md). The docs of 0.2.0-dev state this limit.

**How it shows.** The original sends an addition and 1,100 more entries. Its image then sends the addition as another principal, and the counter is 2.

**Cause.** The images of such an outbox keep one client ID. Of expired requests, the request table has only the highest number, so an entry that another image has sent looks like one that nobody has.

**Failed attempt.** Searching the other principals after an expired claim, as for a current client, refuses an image's own unsent entry, which 0.2.0-dev promises to execute.
The mutation `expired-claim-stops-earlier-outbox` is that attempt. Upgrading the client ends the bug.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). A client of 0.2.0-dev gets `upgrade_required` and keeps its entries. The case now sends the image at each stage of an upgrade from 0.2.0, and requires a refusal or the first outcome.
