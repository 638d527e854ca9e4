package simulation

import (
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// RunHoldSeed is RunSeed with clients that place and release holds, and move containers under conditions on their prefixes.
func RunHoldSeed(seed uint64, trace io.Writer) (SeedResult, error) {
	return runSeed(seed, trace, operatorTasks{placesHolds: true, upgrades: seed%4 == 0})
}

// drawHoldRequest uses few containers, so that most prefixes depend on writes that have not committed.
func (w *workload) drawHoldRequest(clientID string, number uint64, value string) transaction.Request {
	random := w.cluster.random
	container := drawElement(random, "1", "1", "10", "2")
	holdPrefix := "hold/" + container + "/"
	// This put makes the request's record unique.
	parts := []RequestPart{Put(fmt.Sprintf("log/%d", w.valueCount%4), value)}
	if random.IntN(2) == 0 {
		prefix := drawElement(random, holdPrefix, holdPrefix, holdPrefix, "hold/"+container, "hold/", "ho")
		parts = append(parts, drawElement(random, IfPrefixAbsent, IfPrefixAbsent, IfPrefixExists)(prefix))
	}
	switch hold := holdPrefix + drawElement(random, "customs", "carrier"); random.IntN(8) {
	case 0, 1:
		parts = append(parts, Put(hold, value))
	case 2, 3:
		parts = append(parts, Delete(hold))
	case 4:
		parts = append(parts, Delete(holdPrefix+"customs"), Delete(holdPrefix+"carrier"))
	default:
		parts = append(parts, Put("container/"+container, value))
	}
	return NewRequest(clientID, number, parts...)
}
