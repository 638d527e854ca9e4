package clientport

import "time"

// starvationFactor times the overload delay is longer than the attempt timeout of a terminal.
const starvationFactor = 10

// queueOrder is FIFO until the oldest entry has waited for an overload delay, and LIFO from then on: a FIFO queue
// longer than the clients' timeout serves only clients that are about to disconnect. After starvationFactor times that
// delay, the oldest entry gets every second turn, so that a client with a long timeout is served during an overload too.
type queueOrder struct {
	selectedNewest bool
}

// selectNewest reports whether the newest entry is next, rather than the oldest.
func (o *queueOrder) selectNewest(oldestWait, overloadDelay time.Duration) bool {
	isOldestDue := o.selectedNewest && oldestWait >= starvationFactor*overloadDelay
	o.selectedNewest = oldestWait >= overloadDelay && !isOldestDue
	return o.selectedNewest
}
