package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"hubbard.example/ledgerkv/ledger"
)

// getCounterKey returns the key of WorkloadCounter. It has no keyIndex, since its value names no writer.
func (k *keyspace) getCounterKey() string {
	return k.prefix + "yard/occupancy"
}

func newCounterWorkload(keys *keyspace) statelessWorkload {
	write := Write{Key: []byte(keys.getCounterKey()), Delta: 1}
	return func(_ context.Context, _ *terminal, next *request) error {
		next.Writes, next.expectation = append(next.Writes, write), expectCommit
		return nil
	}
}

// decodeSum returns the only sum of a response, or 0.
func decodeSum(body []byte) int64 {
	rest, found := bytes.CutSuffix(bytes.TrimSuffix(body, []byte("\n")), []byte(`"}}`))
	if !found {
		return 0
	}
	sum, _ := strconv.ParseInt(string(rest[bytes.LastIndexByte(rest, '"')+1:]), 10, 64) // checkSums reports a 0.
	return sum
}

// checkCounter reads the final value of the counter and checks it with every sum.
func (g *generator) checkCounter(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	page, err := g.loadTerminals[0].connection.Get(ctx, []byte(g.history.keys.getCounterKey()), ledger.TransactionID{})
	if err != nil {
		return fmt.Errorf("read the counter: %w", err)
	}
	finalValue := "0"
	if len(page.Items) > 0 {
		finalValue = string(page.Items[0].Value)
	}
	return checkSums(g.history, finalValue)
}

// checkSums checks that the nth addition in version order was answered with the sum n.
func checkSums(recorded *history, finalValue string) error {
	type answer struct {
		version ledger.Version
		sum     int64
	}
	var answers []answer
	for committed := range iterateCommitted(recorded.sessions) {
		if committed.isAddition {
			answers = append(answers, answer{committed.id.Version, committed.sum})
		}
	}
	slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(a.version, b.version) })
	for index, actual := range answers {
		if actual.sum != int64(index+1) {
			return newCheckError("the addition of version %d was answered with the sum %d, expected %d", actual.version, actual.sum, index+1)
		}
	}
	if finalValue != strconv.Itoa(len(answers)) {
		return newCheckError("the counter is %.40q, expected %d: one per acknowledged addition", finalValue, len(answers))
	}
	return nil
}
