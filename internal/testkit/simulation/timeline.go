package simulation

import (
	"container/heap"
	"time"
)

// timeline runs steps in order of time, and in order of scheduling at equal times.
type timeline struct {
	now       time.Duration
	steps     stepHeap
	stepCount uint64
}

type step struct {
	at     time.Duration
	number uint64
	run    func()
}

func (t *timeline) scheduleStep(delay time.Duration, run func()) {
	t.stepCount++
	heap.Push(&t.steps, &step{at: t.now + max(delay, 0), number: t.stepCount, run: run})
}

// runNextStep runs one step, or advances to deadline and returns false if none is due by then.
func (t *timeline) runNextStep(deadline time.Duration) bool {
	if len(t.steps) == 0 || t.steps[0].at > deadline {
		t.now = deadline
		return false
	}
	next := heap.Pop(&t.steps).(*step)
	t.now = next.at
	next.run()
	return true
}

// stepHeap implements heap.Interface.
type stepHeap []*step

func (h stepHeap) Len() int      { return len(h) }
func (h stepHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *stepHeap) Push(x any)   { *h = append(*h, x.(*step)) }

func (h stepHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].number < h[j].number
}

func (h *stepHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
