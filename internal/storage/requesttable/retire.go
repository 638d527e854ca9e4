package requesttable

import (
	"math"
)

// retirement is the highest entry of a client that a restore by release 0.1.0 retired: its
// retained outcomes stay, and no other request number executes. No request has a
// condition of that index, so it differs from every outcome.
var retirement = entry{number: math.MaxUint64, detail: math.MaxUint32}

func (w *window) isRetired() bool {
	return len(w.buffer) > 0 && w.buffer[len(w.buffer)-1] == retirement
}
