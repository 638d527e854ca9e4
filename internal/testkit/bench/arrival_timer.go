package bench

import (
	"container/heap"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
)

// minAlarmInterval lets a few arrivals share one wake-up of a thread, and delays each by half of it on average.
const minAlarmInterval = 100 * time.Microsecond

// arrivalTimer wakes the tasks of terminals at their arrivals. An alarm per terminal would double the generator's descriptors.
type arrivalTimer struct {
	mutex sync.Mutex
	alarm *reactor.Alarm
	// The alarm is set for the first element, or for at most minAlarmInterval later.
	wakeUps wakeUpHeap
}

var getArrivalTimer = sync.OnceValue(func() *arrivalTimer {
	timer := &arrivalTimer{}
	timer.alarm = reactor.NewAlarm(reactor.NewTask(reactor.Urgent, func(task *reactor.Task) {
		for ; ; task.Suspend() {
			timer.wakeDueTasks()
		}
	}))
	return timer
})

// scheduleWake wakes task once, at dueAt or later.
func (a *arrivalTimer) scheduleWake(task *reactor.Task, dueAt time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.wakeUps) == 0 || dueAt.Before(a.wakeUps[0].dueAt) {
		a.alarm.SetDelay(time.Until(dueAt))
	}
	heap.Push(&a.wakeUps, wakeUp{dueAt, task})
}

func (a *arrivalTimer) wakeDueTasks() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	for len(a.wakeUps) > 0 && !a.wakeUps[0].dueAt.After(now) {
		heap.Pop(&a.wakeUps).(wakeUp).task.Wake()
	}
	if len(a.wakeUps) > 0 {
		a.alarm.SetDelay(max(a.wakeUps[0].dueAt.Sub(now), minAlarmInterval))
	}
}

type wakeUp struct {
	dueAt time.Time
	task  *reactor.Task
}

// wakeUpHeap implements heap.Interface.
type wakeUpHeap []wakeUp

func (h wakeUpHeap) Len() int           { return len(h) }
func (h wakeUpHeap) Less(i, j int) bool { return h[i].dueAt.Before(h[j].dueAt) }
func (h wakeUpHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *wakeUpHeap) Push(element any)  { *h = append(*h, element.(wakeUp)) }

func (h *wakeUpHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
