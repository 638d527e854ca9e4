package admission

import "container/heap"

// fairQueue orders items by self-clocked fair queueing: an item is due its weight after
// the item that was served last. A light item thus overtakes heavy ones, but only until
// the served items add up to the difference, so none starves.
type fairQueue[Item any] struct {
	entries     entryHeap[Item]
	virtualTime uint64
	pushCount   uint64
}

type queueEntry[Item any] struct {
	item              Item
	dueTime, sequence uint64
	index             int
}

func (q *fairQueue[Item]) pushItem(item Item, weight int) *queueEntry[Item] {
	q.pushCount++
	entry := &queueEntry[Item]{item: item, dueTime: q.virtualTime + uint64(max(weight, 1)), sequence: q.pushCount}
	heap.Push(&q.entries, entry)
	return entry
}

func (q *fairQueue[Item]) isEmpty() bool {
	return len(q.entries) == 0
}

func (q *fairQueue[Item]) getFirstItem() Item {
	return q.entries[0].item
}

// removeEntry advances the virtual time if the entry was served, and not abandoned.
func (q *fairQueue[Item]) removeEntry(entry *queueEntry[Item], isServed bool) {
	heap.Remove(&q.entries, entry.index)
	if isServed {
		q.virtualTime = entry.dueTime
	}
}

// entryHeap implements heap.Interface.
type entryHeap[Item any] []*queueEntry[Item]

func (h *entryHeap[Item]) Len() int { return len(*h) }

func (h *entryHeap[Item]) Less(first, second int) bool {
	left, right := (*h)[first], (*h)[second]
	return left.dueTime < right.dueTime || left.dueTime == right.dueTime && left.sequence < right.sequence
}

func (h *entryHeap[Item]) Swap(first, second int) {
	entries := *h
	entries[first], entries[second] = entries[second], entries[first]
	entries[first].index, entries[second].index = first, second
}

func (h *entryHeap[Item]) Push(value any) {
	entry := value.(*queueEntry[Item])
	entry.index = len(*h)
	*h = append(*h, entry)
}

func (h *entryHeap[Item]) Pop() any {
	entries := *h
	last := entries[len(entries)-1]
	entries[len(entries)-1], *h = nil, entries[:len(entries)-1]
	return last
}
