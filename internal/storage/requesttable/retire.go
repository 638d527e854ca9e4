package requesttable

import (
	"math"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// retirement is the highest entry of a retired client. No request has a
// condition of that index, so it differs from every outcome.
var retirement = entry{number: math.MaxUint64, detail: math.MaxUint32}

// NewRetirement returns the decision that retires a client: its retained
// outcomes stay, and no other request number executes.
func NewRetirement(name []byte) transaction.Decision {
	return transaction.Decision{Client: name, Number: retirement.number, Outcome: retirement.getOutcome()}
}

// RetireClients retires every active client. ResetPages must follow.
func (t *Table) RetireClients() {
	for element := t.byActivity.Front(); element != nil; element = element.Next() {
		active := getClient(element)
		if index, found := active.findEntry(retirement.number); found {
			active.getEntries()[index] = retirement
		} else {
			t.insertEntry(active, retirement)
		}
	}
}

// RetireClient returns the row of the retired client.
func (c InactiveClient) RetireClient() InactiveClient {
	c.isRetired = true
	return c
}

func (w *window) isRetired() bool {
	entries := w.getEntries()
	return len(entries) > 0 && entries[len(entries)-1] == retirement
}
