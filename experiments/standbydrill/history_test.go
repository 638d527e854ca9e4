//go:build process

package standbydrill

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

const eventPrefix = "event/"

// event is the record of one handoff in a ledger.
type event struct {
	terminalIndex, sequence int
	id                      ledger.TransactionID
}

type historySummary struct {
	KeptCount, RefusedCount int
	// LostCount handoffs were confirmed after the last transaction that the failover reported as kept.
	LostCount int
}

func formatEventKey(terminalIndex, sequence int) string {
	return fmt.Sprintf("%s%d/%d", eventPrefix, terminalIndex, sequence)
}

// readEvents parses the output of `audit export --prefix`.
func readEvents(export io.Reader) (events []event, _ error) {
	lines := bufio.NewScanner(export)
	getTextAfter := func(marker string) string {
		_, rest, _ := bytes.Cut(lines.Bytes(), []byte(marker))
		text, _, _ := bytes.Cut(rest, []byte(`"`))
		return string(text)
	}
	for lines.Scan() {
		id, idErr := ledger.ParseTransactionID(getTextAfter(`"transaction_id":"`))
		terminalText, sequenceText, _ := strings.Cut(getTextAfter(`"key":"`+eventPrefix), "/")
		terminalIndex, terminalErr := strconv.Atoi(terminalText)
		sequence, sequenceErr := strconv.Atoi(sequenceText)
		if err := errors.Join(idErr, terminalErr, sequenceErr); err != nil {
			return nil, fmt.Errorf("parse the exported line %.300q: %w", lines.Text(), err)
		}
		events = append(events, event{terminalIndex, sequence, id})
	}
	return events, lines.Err()
}

// checkHistory requires that the last ledger has exactly the confirmed handoffs, each once and with its confirmed ID.
// The exception is the tail that failover has discarded, which the old ledger must have instead.
func checkHistory(histories [][]ledger.TransactionID, events, oldEvents []event, failover *ledger.Parent) (summary historySummary, _ error) {
	unmatched, old := make(map[event]bool, len(events)), map[event]bool{}
	for _, recorded := range events {
		unmatched[recorded] = true
	}
	for _, recorded := range oldEvents {
		old[recorded] = true
	}
	for terminalIndex, history := range histories {
		for sequence, id := range history {
			switch confirmed := (event{terminalIndex, sequence, id}); {
			case id.IsZero():
				summary.RefusedCount++
			case id.Version > failover.TransactionID.Version && id.Term < failover.FirstTerm:
				if summary.LostCount++; !old[confirmed] {
					return summary, fmt.Errorf("the old ledger lacks the discarded handoff %+v", confirmed)
				}
			case !unmatched[confirmed]:
				return summary, fmt.Errorf("the ledger lacks the confirmed handoff %+v", confirmed)
			default:
				summary.KeptCount++
				delete(unmatched, confirmed)
			}
		}
	}
	for recorded := range unmatched {
		return summary, fmt.Errorf("the ledger has %d handoffs that were refused, discarded or executed twice, such as %+v", len(unmatched), recorded)
	}
	return summary, nil
}

func TestCheckHistoryFindsEachViolation(t *testing.T) {
	newID := func(term ledger.Term, version ledger.Version) ledger.TransactionID {
		return ledger.TransactionID{Term: term, Version: version}
	}
	kept, lost, later := event{0, 0, newID(2, 5)}, event{0, 2, newID(2, 6)}, event{0, 3, newID(9, 8)}
	check := func(oldEvents []event, events ...event) error {
		_, err := checkHistory([][]ledger.TransactionID{{kept.id, {}, lost.id, later.id}}, events, oldEvents, &ledger.Parent{TransactionID: kept.id, FirstTerm: 9})
		return err
	}
	tail := []event{lost}
	require.NoError(t, check(tail, kept, later))
	require.ErrorContains(t, check(nil, kept, later), "old ledger lacks")
	require.ErrorContains(t, check(tail, later), "lacks the confirmed")
	require.ErrorContains(t, check(tail, kept), "lacks the confirmed")
	for sequence := range 4 {
		require.ErrorContains(t, check(tail, kept, later, event{0, sequence, newID(9, 9)}), "executed twice")
	}
}
