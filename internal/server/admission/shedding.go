package admission

import "time"

const (
	// With fewer writers, it is cheap enough to refuse the next request of each.
	minShedWriterCount = 64
	// maxShedWriterCount bounds the duration of ShedWriters.
	maxShedWriterCount = 4096
	// shedCloseDelay postpones the work of a full close until the clients have moved.
	shedCloseDelay = time.Second
)

// StartSmallWrite states that the current request is one small write, which the client can repeat on any node.
func (c *Client) StartSmallWrite() {
	if c == nil {
		return
	}
	if c.isSmallWrite.Store(true); !c.hasWritten {
		c.hasWritten = true
		c.controller.updateWriters(c)
	}
}

func (c *Controller) updateWriters(client *Client) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if client.isClosed.Load() {
		delete(c.writers, client)
	} else {
		c.writers[client] = struct{}{}
	}
}

// ShedWriters ends the connections whose current or last request is a small write, as a crash would, so their clients
// move to other nodes. A node without CPU time would need far longer to refuse a request on each. It does not block.
func (c *Controller) ShedWriters() {
	var shed []*Client
	c.mutex.Lock()
	for client := range c.writers {
		if client.isSmallWrite.Load() && len(shed) < maxShedWriterCount {
			shed = append(shed, client)
		}
	}
	c.mutex.Unlock()
	if len(shed) < minShedWriterCount {
		return
	}
	shedClients(shed)
}

// RecordSmallRefusal takes a small write that this node has refused because it reaches no leader. Most clients then move to another node.
// One that sends the same request here again would wait for the end of the fault, so its connection ends without an answer, as in a crash.
// That happens once, and only after a commit, so a client that has no other node connects again and gets the refusals.
func (c *Client) RecordSmallRefusal(clientID []byte, requestNumber uint64) {
	if c == nil || !c.hasCommitted || len(clientID) == 0 {
		return
	}
	refused := refusedRequest{string(clientID), requestNumber}
	if c.lastRefused != refused {
		c.lastRefused = refused
		return
	}
	c.controller.mutex.Lock()
	hasManyWriters := len(c.controller.writers) >= minShedWriterCount || time.Since(c.controller.lastShedAt) < shedCloseDelay
	if hasManyWriters {
		c.controller.lastShedAt = time.Now()
	}
	c.controller.mutex.Unlock()
	if hasManyWriters {
		shedClients([]*Client{c})
	}
}

type refusedRequest struct {
	clientID string
	number   uint64
}

func shedClients(shed []*Client) {
	for _, client := range shed {
		client.isSmallWrite.Store(false)
		if socket, canHalfClose := client.connection.(interface{ CloseWrite() error }); canHalfClose {
			_ = socket.CloseWrite() // It fails if the client has left.
		}
	}
	time.AfterFunc(shedCloseDelay, func() {
		for _, client := range shed {
			_ = client.connection.Close()
		}
	})
}
