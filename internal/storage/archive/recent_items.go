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
	found = c.useItem(matches, func(cached Item) { item = cached })
	return item, found
}

// useItem calls use with the matching item, if there is one. No item is evicted meanwhile.
func (c *recentItems[Item]) useItem(matches func(Item) bool, use func(Item)) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.items) - 1
	for index >= 0 && !matches(c.items[index]) {
		index--
	}
	if index < 0 {
		return false
	}
	item := c.items[index]
	c.items = append(slices.Delete(c.items, index, index+1), item)
	use(item)
	return true
}

// addItem returns the item that it evicts, or the zero value.
func (c *recentItems[Item]) addItem(item Item) (evicted Item) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.items) == c.maxCount {
		evicted = c.items[0]
		c.items = slices.Delete(c.items, 0, 1)
	}
	c.items = append(c.items, item)
	return evicted
}

func (c *recentItems[Item]) removeItems(matches func(Item) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items = slices.DeleteFunc(c.items, matches)
}
