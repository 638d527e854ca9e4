package admission

import (
	"container/list"
	"context"
	"io"
)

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

// evictConnection closes the newest connection of a principal that has over half of limit, if there is one.
func (c *Controller) evictConnection(limit int) bool {
	var evicted *Client
	c.mutex.Lock()
	if clients := c.largestOwner; clients != nil && clients.Len() > max(limit/2, 0) {
		evicted = clients.Back().Value.(*Client)
	}
	c.mutex.Unlock()
	if evicted != nil {
		c.metrics.refusedConnectionCount.Add(1)
		_ = evicted.connection.Close() // Its owner sees the next transfer fail.
		evicted.Close()
	}
	return evicted != nil
}

// setOwner counts client among the connections of principal, or of none if that is empty.
func (c *Controller) setOwner(client *Client, principal string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := client.ownerElement; element != nil {
		clients := c.owners[client.owner]
		if clients.Remove(element); clients.Len() == 0 {
			delete(c.owners, client.owner)
		}
		client.ownerElement = nil
	}
	if principal == "" || client.isClosed.Load() {
		return
	}
	clients := c.owners[principal]
	if clients == nil {
		clients = list.New()
		c.owners[principal] = clients
	}
	client.owner, client.ownerElement = principal, clients.PushBack(client)
	if c.largestOwner == nil || clients.Len() > c.largestOwner.Len() {
		c.largestOwner = clients
	}
}
