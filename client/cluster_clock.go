package client

import (
	"net/http"
	"sync/atomic"
	"time"
)

// clusterClock dates client IDs. It is the local clock, advanced to the Date header of a response.
//
// The date must be right before the first attempt: after ErrRequestExpired no other ID is safe,
// since a node or a proxy may have submitted even a single attempt twice.
type clusterClock struct {
	measurement atomic.Pointer[clockMeasurement]
}

type clockMeasurement struct {
	// localTime has no monotonic reading, so that a step of the local clock outdates the measurement.
	localTime time.Time
	// offset is never negative, because the cluster accepts any future date.
	offset time.Duration
}

func (c *clusterClock) needsMeasurement(now time.Time) bool {
	last := c.measurement.Load()
	return last == nil || now.Sub(last.localTime).Abs() > maxClientIDAge
}

// recordResponse accepts the local clock if dateHeader is absent or invalid.
func (c *clusterClock) recordResponse(now time.Time, dateHeader []byte) {
	if !c.needsMeasurement(now) {
		return
	}
	measurement := &clockMeasurement{localTime: now.Round(0)}
	if date, err := http.ParseTime(string(dateHeader)); err == nil {
		measurement.offset = max(date.Sub(now), 0)
	}
	c.measurement.Store(measurement)
}

func (c *clusterClock) getTime() time.Time {
	// Round removes the monotonic reading, which stops while the machine is suspended.
	now := time.Now().Round(0)
	if last := c.measurement.Load(); last != nil {
		return now.Add(last.offset)
	}
	return now
}
