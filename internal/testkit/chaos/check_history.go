package chaos

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

// checkResponses checks that no response is outside the API contract, and that
// a repeated request receives its first answer.
func (h *historyChecker) checkResponses() error {
	for _, actual := range h.Operations {
		if actual.UnexpectedError != "" {
			return fmt.Errorf("%s: %s", actual, actual.UnexpectedError)
		}
		if repeated := actual.RepeatedAnswer; repeated.isFinal() && repeated != actual.answer {
			return fmt.Errorf("a copy of %s was answered with %+v, expected %+v", actual, repeated, actual.answer)
		}
	}
	return nil
}

// checkAcknowledgedWrites checks P1: each acknowledged write is in the ledger
// under its ID. Every record holds the writes of one request, and no request has two.
func (h *historyChecker) checkAcknowledgedWrites() error {
	for _, record := range h.ledger.records {
		source := h.findOperation(record.writer)
		switch {
		case source == nil || !slices.EqualFunc(record.writes, source.buildTransaction().Writes, isSameWrite):
			return fmt.Errorf("ledger record %s holds writes that no client sent", record.id)
		case h.ledgerIDs[record.writer] != record.id:
			return fmt.Errorf("%s is in the ledger twice, as %s and %s", source, h.ledgerIDs[record.writer], record.id)
		}
	}
	for _, actual := range h.Operations {
		if ledgerID, found := h.ledgerIDs[actual.Number]; actual.isWrite() && actual.Outcome == outcomeSuccess && ledgerID != actual.ID {
			if !found {
				return fmt.Errorf("%s is not in the ledger", actual)
			}
			return fmt.Errorf("%s is in the ledger as %s", actual, ledgerID)
		}
	}
	return nil
}

func isSameWrite(actual ledger.Write, expected client.Write) bool {
	return string(actual.Key) == expected.Key && bytes.Equal(actual.Value, expected.Value) && actual.Delete == expected.Delete
}

// checkValueCommitted returns an error unless writer's value may be visible: it
// is in the ledger, and its client was not told the opposite.
func (h *historyChecker) checkValueCommitted(writer operationID) error {
	source := h.findOperation(writer)
	if _, isInLedger := h.ledgerIDs[writer]; !isInLedger || source == nil ||
		source.Outcome == outcomeConditionFailed || source.Outcome == outcomeRejected {
		return fmt.Errorf("uncommitted data: %s", h.describeWriter(writer))
	}
	return nil
}

// checkRefusedWrites checks P2 for the ledger's records and for every read.
func (h *historyChecker) checkRefusedWrites() error {
	for _, record := range h.ledger.records {
		if err := h.checkValueCommitted(record.writer); err != nil {
			return fmt.Errorf("ledger record %s holds %w", record.id, err)
		}
	}
	for _, read := range h.Operations {
		for _, actual := range read.Entries {
			if actual.Writer == 0 {
				continue
			}
			if err := h.checkValueCommitted(actual.Writer); err != nil {
				return fmt.Errorf("%s shows %w", read, err)
			}
		}
	}
	return nil
}

// checkReadStates checks P3 for reads: on every node, a read shows the state
// that the ledger defines at its read_at.
func (h *historyChecker) checkReadStates() error {
	revisions := map[int][]modelState{}
	for _, record := range h.ledger.records {
		if source := h.findOperation(record.writer); source != nil {
			previous := getStateAt(revisions[source.Group], record.id.Version)
			revisions[source.Group] = append(revisions[source.Group], modelState{record.id.Version, applyWrites(previous, source, record.id)})
		}
	}
	for _, read := range h.Operations {
		if read.isWrite() || read.Outcome != outcomeSuccess {
			continue
		}
		if !h.ledger.containsID(read.ID) {
			return fmt.Errorf("the read_at of %s is not in the ledger", read)
		}
		expected := getStateAt(revisions[read.Group], read.ID.Version)
		if keyIndex, found := findWrongKey(expected, read); found {
			actual := read.Entries[keyIndex]
			return fmt.Errorf("%s shows for key %d transaction %s and %s, expected transaction %s and %s", read, keyIndex,
				actual.ID, h.describeWriter(actual.Writer), expected[keyIndex].ID, h.describeWriter(expected[keyIndex].Writer))
		}
	}
	return nil
}

func getStateAt(revisions []modelState, version ledger.Version) groupState {
	count := sort.Search(len(revisions), func(index int) bool { return revisions[index].version > version })
	if count == 0 {
		return groupState{}
	}
	return revisions[count-1].entries
}

// checkMonotonicReads checks the first half of P4: no read precedes what its client has already seen.
func (h *historyChecker) checkMonotonicReads() error {
	latestByClient := map[int]*operation{}
	for _, actual := range h.Operations {
		if actual.Outcome != outcomeSuccess {
			continue
		}
		if latest := latestByClient[actual.ClientIndex]; latest == nil || actual.ID.Version >= latest.ID.Version {
			latestByClient[actual.ClientIndex] = actual
		} else if !actual.isWrite() {
			return fmt.Errorf("%s reads a lower version than the earlier %s", actual, latest)
		}
	}
	return nil
}

// checkOutages checks the second half of P4: a node without a majority decides
// no new write and answers no new linearizable read.
func (h *historyChecker) checkOutages() error {
	for _, span := range h.Outages {
		first := sort.Search(len(h.Operations), func(index int) bool { return h.Operations[index].CallTime > span.StartTime })
		for _, actual := range h.Operations[first:] {
			if actual.CallTime >= span.EndTime {
				break
			}
			if actual.isFinal() && !actual.IsSession && actual.ReturnTime < span.EndTime && slices.Contains(span.NodeIDs, actual.NodeID) {
				return fmt.Errorf("%s completed while nodes %v had no majority, from %.3fs to %.3fs",
					actual, span.NodeIDs, span.StartTime.Seconds(), span.EndTime.Seconds())
			}
		}
	}
	return nil
}

// checkStatuses checks that each final status agrees with the ledger, which
// implies that it never changes, and that a provisional ID names no second transaction.
func (h *historyChecker) checkStatuses() error {
	for _, observed := range h.Statuses {
		if isInLedger := h.ledger.containsID(observed.ID); isFinalStatus(observed.Status) && isInLedger != (observed.Status == client.StatusCommitted) {
			return fmt.Errorf("node %d reported transaction %s as %s at %.3fs, but in_ledger=%t",
				observed.NodeID, observed.ID, observed.Status, observed.ReturnTime.Seconds(), isInLedger)
		}
	}
	for _, actual := range h.Operations {
		if h.ledger.containsID(actual.AcceptedID) && h.ledgerIDs[actual.Number] != actual.AcceptedID {
			return fmt.Errorf("%s was accepted as %s, which names another transaction in the ledger", actual, actual.AcceptedID)
		}
	}
	return nil
}

// checkStreamOrder checks that the writes of a stream are in the ledger in the order in which they were sent.
func (h *historyChecker) checkStreamOrder() error {
	latestByStream := map[operationID]*operation{}
	for _, actual := range h.Operations {
		id, isInLedger := h.ledgerIDs[actual.Number]
		if actual.Stream == 0 || !isInLedger {
			continue
		}
		if latest := latestByStream[actual.Stream]; latest != nil && h.ledgerIDs[latest.Number].Version > id.Version {
			return fmt.Errorf("%s is in the ledger as %s, before its predecessor in the stream, %s", actual, id, latest)
		}
		latestByStream[actual.Stream] = actual
	}
	return nil
}

// checkRealTimeOrder checks across groups what Porcupine checks within one: an
// operation is ordered after every version that was returned before its call.
func (h *historyChecker) checkRealTimeOrder() error {
	byReturnTime := slices.DeleteFunc(slices.Clone(h.Operations), func(o *operation) bool { return o.Outcome != outcomeSuccess })
	byCallTime := slices.Clone(byReturnTime)
	slices.SortFunc(byReturnTime, func(a, b *operation) int { return cmp.Compare(a.ReturnTime, b.ReturnTime) })
	latest := &operation{}
	for _, actual := range byCallTime {
		for ; len(byReturnTime) > 0 && byReturnTime[0].ReturnTime < actual.CallTime; byReturnTime = byReturnTime[1:] {
			if byReturnTime[0].ID.Version > latest.ID.Version {
				latest = byReturnTime[0]
			}
		}
		if !actual.IsSession && (actual.ID.Version < latest.ID.Version || actual.isWrite() && actual.ID.Version == latest.ID.Version) {
			return fmt.Errorf("%s is ordered before %s, which had already returned", actual, latest)
		}
	}
	return nil
}
