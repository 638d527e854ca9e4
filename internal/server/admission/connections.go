package admission

import (
	"context"
	"io"
)

// unownedShareDivisor gives the part of the connections that new clients can take from principals before they authenticate.
const unownedShareDivisor = 16

// AdmitConnection returns nil if the node has no room for another connection. The
// controller closes connection if others need its descriptor, or its memory while it stalls.
func (c *Controller) AdmitConnection(connection io.Closer) *Client {
	if limit := c.GetConnectionLimit(); int(c.connectionCount.Add(1)) > limit && !c.evictConnection(limit) {
		c.connectionCount.Add(-1)
		c.metrics.refusedConnectionCount.Add(1)
		return nil
	}
	client := &Client{controller: c, connection: connection}
	client.Context, client.cancel = context.WithCancel(context.WithValue(context.Background(), clientKey{}, client))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	client.unownedElement = c.unowned.PushBack(client)
	return client
}

// GetConnectionCount returns the number of clients that are not closed.
func (c *Controller) GetConnectionCount() int {
	return int(c.connectionCount.Load())
}

// GetConnectionLimit leaves the store room to grow by half.
func (c *Controller) GetConnectionLimit() int {
	return min(c.limits.ConnectionCount, c.limits.SharedDescriptorCount-c.countStoreDescriptors()*3/2)
}

// evictConnection reports whether it has closed a connection.
func (c *Controller) evictConnection(limit int) bool {
	evicted := c.selectEvictedClient(limit)
	if evicted != nil {
		c.metrics.refusedConnectionCount.Add(1)
		_ = evicted.connection.Close() // Its owner sees the next transfer fail.
		evicted.Close()
	}
	return evicted != nil
}

// selectEvictedClient leaves each principal one connection. Without principals it returns nil,
// since nothing suggests that a new client matters more than an old one.
func (c *Controller) selectEvictedClient(limit int) *Client {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if client := c.owners.findExcessUnit(limit / 2); client != nil || len(c.owners.shares) == 0 {
		return client
	}
	if c.unowned.Len() > max(limit/unownedShareDivisor, 0) {
		return c.unowned.Front().Value.(*Client)
	}
	return c.owners.findExcessUnit(1)
}

// setOwner counts client among the connections of principal, or of none once it is closed.
func (c *Controller) setOwner(client *Client, principal string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.owners.removeUnit(&client.ownerEntry)
	c.unowned.Remove(client.unownedElement)
	if !client.isClosed.Load() {
		client.owner, client.ownerEntry = principal, c.owners.addUnit(principal, client)
	}
}
