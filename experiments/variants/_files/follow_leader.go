package bench

import (
	"slices"
	"strconv"
)

// followLeader moves to the leader that the last response named. It assumes that the endpoints are in the order of the node IDs.
func (c *plainConnection) followLeader() {
	leaderID, _ := strconv.Atoi(string(c.response.Header.Peek("Ledger-Leader-Id")))
	if leaderID >= 1 && leaderID <= len(c.nodeAddresses) && c.nodeAddresses[leaderID-1] != c.route.getAddress() {
		c.Close()
		c.route.position = slices.Index(c.route.addresses, c.nodeAddresses[leaderID-1])
	}
}
