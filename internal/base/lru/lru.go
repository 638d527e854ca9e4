// Package lru is a cache that bounds the total weight of its values.
package lru

import (
	"container/list"
	"sync"
)

// Cache evicts the least recently used values. It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	maxWeight int

	mutex    sync.Mutex
	weight   int
	elements map[Key]*list.Element
	// order holds *entry values, the most recently used first.
	order list.List
}

type entry[Key, Value any] struct {
	key    Key
	value  Value
	weight int
}

// New returns an empty Cache.
func New[Key comparable, Value any](maxWeight int) *Cache[Key, Value] {
	return &Cache[Key, Value]{maxWeight: maxWeight, elements: map[Key]*list.Element{}}
}

// Get returns the value of key, and marks it as used.
func (c *Cache[Key, Value]) Get(key Key) (value Value, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element, found := c.elements[key]
	if !found {
		return value, false
	}
	c.order.MoveToFront(element)
	return element.Value.(*entry[Key, Value]).value, true
}

// Put sets the value of key.
func (c *Cache[Key, Value]) Put(key Key, value Value, weight int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(key)
	c.elements[key] = c.order.PushFront(&entry[Key, Value]{key, value, weight})
	for c.weight += weight; c.weight > c.maxWeight; {
		c.removeLocked(c.order.Back().Value.(*entry[Key, Value]).key)
	}
}

// Remove deletes the value of key, if there is one.
func (c *Cache[Key, Value]) Remove(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(key)
}

// Clear deletes every value.
func (c *Cache[Key, Value]) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.elements)
	c.order.Init()
	c.weight = 0
}

func (c *Cache[Key, Value]) removeLocked(key Key) {
	if element, found := c.elements[key]; found {
		c.weight -= c.order.Remove(element).(*entry[Key, Value]).weight
		delete(c.elements, key)
	}
}
