package main

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// history indexes the recorded operations.
type history struct {
	// operations is sorted by EndTime. observedVersions[n] is the highest committed version that the first n have shown.
	operations       []*operation
	observedVersions []int64
	// firstAttempts is indexed by the unique key of a transaction.
	firstAttempts map[string]*operation
	// isSubmitted is false for a unique key whose attempts were all not_submitted.
	isSubmitted map[string]bool
	deletions   []*operation
	// revocations and firstRevocationTimes are indexed by principal.
	revocations          map[string]*operation
	firstRevocationTimes map[string]time.Time
	// nodeStatuses is indexed by NodeIndex.
	nodeStatuses map[int][]*operation
}

// getCommittedID returns an ID that the response shows to be committed, or "".
func (o *operation) getCommittedID() transactionID {
	if o.isAnsweredRead() || o.isSuccessful() && (o.Response.Status == "committed" || o.Kind == kindRevokePrincipal || o.Kind == kindPutSettings || o.Kind == kindDeletePrefix) {
		return cmp.Or(o.Response.ReadAt, o.Response.ID)
	}
	return ""
}

func newHistory(operations []*operation) *history {
	h := &history{
		operations:       slices.SortedStableFunc(slices.Values(operations), func(a, b *operation) int { return a.EndTime.Compare(b.EndTime) }),
		observedVersions: make([]int64, len(operations)+1),
		isSubmitted:      map[string]bool{}, firstAttempts: map[string]*operation{}, revocations: map[string]*operation{}, firstRevocationTimes: map[string]time.Time{}, nodeStatuses: map[int][]*operation{},
	}
	for index, o := range h.operations {
		h.observedVersions[index+1] = max(h.observedVersions[index], o.getCommittedID().getVersion())
		switch {
		case o.Kind == kindDeletePrefix:
			h.deletions = append(h.deletions, o)
		case o.Kind == kindWrite:
			if o.Response.Outcome != "not_submitted" {
				h.isSubmitted[o.Transaction.getUniqueKey()] = true
			}
			if first := h.firstAttempts[o.Transaction.getUniqueKey()]; first == nil || o.StartTime.Before(first.StartTime) {
				h.firstAttempts[o.Transaction.getUniqueKey()] = o
			}
		case o.Kind == kindRevokePrincipal:
			if h.firstRevocationTimes[o.Keys[0]] = cmp.Or(h.firstRevocationTimes[o.Keys[0]], o.StartTime); o.isSuccessful() {
				h.revocations[o.Keys[0]] = o
			}
		case o.Kind == kindNodeStatus && o.isSuccessful():
			h.nodeStatuses[o.NodeIndex] = append(h.nodeStatuses[o.NodeIndex], o)
		}
	}
	return h
}

func countEndedBefore(operations []*operation, instant time.Time) int {
	return sort.Search(len(operations), func(index int) bool { return !operations[index].EndTime.Before(instant) })
}

// getObservedVersion returns the highest version that some client knew to be committed before instant.
func (h *history) getObservedVersion(instant time.Time) int64 {
	return h.observedVersions[countEndedBefore(h.operations, instant)]
}

// countFirstReleaseStatuses returns how many of the node's two statuses around the end of o came from release 0.1.0, which reports no build.
func (h *history) countFirstReleaseStatuses(o *operation) (count int) {
	statuses := h.nodeStatuses[o.NodeIndex]
	nextIndex := countEndedBefore(statuses, o.EndTime)
	for _, status := range statuses[max(nextIndex-1, 0):min(nextIndex+1, len(statuses))] {
		if status.Response.BuildVersion == "" {
			count++
		}
	}
	return count
}
