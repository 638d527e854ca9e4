# The repeat of a committed write was reported as `not_submitted`

Case: `repeat_of_unknown_write_reports_not_submitted`. Found by a model tester on release 0.3.0.

**How it showed.** While a terminal's link stayed down, the Go client, the Python client and `add --session` reported `not_submitted` for the repeat of an addition that had committed.

**Cause.** They derived the outcome from the attempts of one call, although a request ID that the caller supplies may name an earlier call. Java and TypeScript have a separate method for a repeat, which was right.

**Fix.** Under a supplied ID, every failure that is no refusal is `unknown`, in a commit, a submission and a stream. `request_conflict` and an invalid ID stay `not_submitted`, since no call can have executed them.

**Test.** `client/TestRepeatUnderACallersIDIsNeverNotSubmitted`. Only the case covers Python.

**Cost.** The first attempt under a chosen ID also reports `unknown`, since the client cannot know that it is the first. Go's `Error.DependsOnEarlierCall` keeps the distinction, which the chaos run needs to check that an unsubmitted write never commits.
