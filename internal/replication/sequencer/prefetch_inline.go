package sequencer

// maxInlineRequests are prepared on the loop per call of Advance. A busier loop leaves the work to the Prefetch stage, which has more threads.
const maxInlineRequests = 32

// prepareInline does on the loop what a task with findings can do without waiting, and reports whether that is all.
// Such a task usually reads only memory, which takes less time than its way to a stage and back.
func (t *prefetchTask) prepareInline() (isComplete bool) {
	for t.resetRequests(); t.loadedCount < len(t.requests); t.loadedCount++ {
		request, prepared := &t.requests[t.loadedCount], &t.prepared[t.loadedCount]
		if len(request.Findings) == 0 || request.Order.IsOrdered {
			return false
		}
		var found bool
		if prepared.state, prepared.outcome, found = t.reader.committed.GetActiveOutcome(prepared.getClientKey(), request.Number); !found {
			return false
		}
		if t.decodeRequest(t.loadedCount) != nil {
			return false // The stage reports the error.
		}
	}
	return !t.reader.HasAnnouncedKeys()
}
