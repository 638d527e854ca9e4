package admission

import (
	"container/heap"
	"container/list"
)

// shareTable lists the units of one resource by principal. The zero value is empty.
type shareTable[Unit any] struct {
	shares map[string]*share
	order  shareHeap
}

// share has the units of one principal, oldest first. It is never empty.
type share struct {
	principal string
	units     list.List
	heapIndex int
}

// shareEntry locates a unit in its table. The zero value is in none.
type shareEntry struct {
	share   *share
	element *list.Element
}

func (t *shareTable[Unit]) addUnit(principal string, unit Unit) shareEntry {
	owned := t.shares[principal]
	if owned == nil {
		if t.shares == nil {
			t.shares = map[string]*share{}
		}
		owned = &share{principal: principal}
		t.shares[principal] = owned
		heap.Push(&t.order, owned)
	}
	element := owned.units.PushBack(unit)
	heap.Fix(&t.order, owned.heapIndex)
	return shareEntry{owned, element}
}

// removeUnit clears entry. It may be repeated.
func (t *shareTable[Unit]) removeUnit(entry *shareEntry) {
	owned := entry.share
	if owned == nil {
		return
	}
	if owned.units.Remove(entry.element); owned.units.Len() == 0 {
		heap.Remove(&t.order, owned.heapIndex)
		delete(t.shares, owned.principal)
	} else {
		heap.Fix(&t.order, owned.heapIndex)
	}
	*entry = shareEntry{}
}

func (t *shareTable[Unit]) countUnits(principal string) int {
	if owned := t.shares[principal]; owned != nil {
		return owned.units.Len()
	}
	return 0
}

// findExcessUnit returns the newest unit of the largest share if that has over maxCount units, or else the zero value.
func (t *shareTable[Unit]) findExcessUnit(maxCount int) (unit Unit) {
	if len(t.order) > 0 && t.order[0].units.Len() > maxCount {
		unit = t.order[0].units.Back().Value.(Unit)
	}
	return unit
}

// shareHeap implements heap.Interface, with the largest share first.
type shareHeap []*share

func (h *shareHeap) Len() int { return len(*h) }

func (h *shareHeap) Less(first, second int) bool {
	return (*h)[first].units.Len() > (*h)[second].units.Len()
}

func (h *shareHeap) Swap(first, second int) {
	shares := *h
	shares[first], shares[second] = shares[second], shares[first]
	shares[first].heapIndex, shares[second].heapIndex = first, second
}

func (h *shareHeap) Push(value any) {
	added := value.(*share)
	added.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *shareHeap) Pop() any {
	shares := *h
	last := shares[len(shares)-1]
	shares[len(shares)-1], *h = nil, shares[:len(shares)-1]
	return last
}
