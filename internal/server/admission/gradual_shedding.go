package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

// A slow node moves its writers by refusing one small write of each. "Connection: close" would not do, since a client then dials its preferred node.
//
// Invariant: a client that has no other node is still served. A connection is never refused twice in a row, nor twice within
// minSheddingRefusalInterval, and new connections are refused once in newWriterRefusalPeriod.
const (
	// Each step refuses the share 1/sheddingStepCount of the writers, so their handshakes reach the other nodes in several bursts.
	sheddingStepCount = 3
	// sheddingStepLifetime ends a step whose replica has been closed.
	sheddingStepLifetime       = 5 * time.Second
	minSheddingRefusalInterval = 3 * time.Second
	newWriterRefusalPeriod     = 8
)

// gradualShedder holds the current step.
type gradualShedder struct {
	isActive atomic.Bool

	mutex     sync.Mutex
	stepEndAt time.Time
	// peakWriterCount and newWriterCount start with the first of consecutive steps.
	peakWriterCount, newWriterCount int
	remainingRefusalCount           int
}

// SetShedding starts the next step of a gradual shedding, or ends it. It does not block.
func (c *Controller) SetShedding(isShedding bool) {
	shedder := &c.shedder
	if !isShedding {
		shedder.isActive.Store(false)
		return
	}
	c.mutex.Lock()
	writerCount := len(c.writers)
	c.mutex.Unlock()
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	if !shedder.isActive.Swap(true) {
		shedder.peakWriterCount, shedder.newWriterCount = 0, 0
	}
	shedder.peakWriterCount = max(shedder.peakWriterCount, writerCount)
	shedder.remainingRefusalCount = shedder.peakWriterCount/sheddingStepCount + 1
	shedder.stepEndAt = time.Now().Add(sheddingStepLifetime)
}

// ShouldShedWrite reports whether the current small write must be refused unsubmitted, so that the client moves. It precedes StartSmallWrite.
func (c *Client) ShouldShedWrite() bool {
	if c == nil || !c.controller.shedder.isActive.Load() {
		return false
	}
	now := time.Now()
	if c.wasLastWriteShed || now.Sub(c.shedAt) < minSheddingRefusalInterval || !c.controller.shedder.takeRefusal(c.hasWritten, now) {
		c.wasLastWriteShed = false
		return false
	}
	c.wasLastWriteShed, c.shedAt = true, now
	return true
}

func (s *gradualShedder) takeRefusal(hasWritten bool, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case now.After(s.stepEndAt):
		return false
	case !hasWritten:
		s.newWriterCount++
		return s.newWriterCount%newWriterRefusalPeriod == 1
	default:
		s.remainingRefusalCount--
		return s.remainingRefusalCount >= 0
	}
}
