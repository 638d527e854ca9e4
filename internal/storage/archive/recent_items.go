package archive

import (
	"slices"
	"sync"
)

// recentItems is a cache of a few items that evicts the least recently used.
type recentItems[Item any] struct {
	maxCount int
	mutex    sync.Mutex
	items    []Item
}

func (c *recentItems[Item]) findItem(matches func(Item) bool) (item Item, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.items) - 1
	for index >= 0 && !matches(c.items[index]) {
		index--
	}
	if index < 0 {
		return item, false
	}
	item = c.items[index]
	c.items = append(slices.Delete(c.items, index, index+1), item)
	return item, true
}

func (c *recentItems[Item]) addItem(item Item) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items = append(slices.Delete(c.items, 0, max(len(c.items)+1-c.maxCount, 0)), item)
}

func (c *recentItems[Item]) removeItems(matches func(Item) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items = slices.DeleteFunc(c.items, matches)
}
