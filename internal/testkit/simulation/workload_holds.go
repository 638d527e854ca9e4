package simulation

import (
	"fmt"
	"io"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// RunHoldSeed is RunSeed with clients that place and release holds, change the rules, and move containers with or without conditions on prefixes.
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
		key := "container/" + container + drawElement(random, "", "", "/seal")
		parts = append(parts, drawElement(random, Put(key, value), Put(key, value), Delete(key)))
	}
	switch random.IntN(12) {
	case 0:
		parts = append(parts, PutRules(holdRules[drawElement(random, 0, 0, 1, 2):]...))
	case 1, 2:
		parts = append(parts, Create("permit/"+container, value))
	case 3:
		parts = append(parts, Delete("permit/"+container))
	}
	return NewRequest(clientID, number, parts...)
}

var holdRules = []ledger.Rule{
	{Name: "container", Write: "container/{id}", RequiresAbsent: "hold/{id}/"},
	{Name: "permit", Write: "permit/{id}", RequiresAbsent: "container/{id}/"},
}

// PutRules replaces all rules.
func PutRules(rules ...ledger.Rule) RequestPart {
	return Put(ledger.RulesKey, string(ledger.EncodeRules(rules)))
}

// Create is the Put of a principal that has only the right create.
func Create(key, value string) RequestPart {
	return func(request *transaction.Request) {
		request.CreateOnly.AddIndex(len(request.Writes))
		Put(key, value)(request)
	}
}
