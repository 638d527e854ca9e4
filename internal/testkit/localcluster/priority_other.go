//go:build !linux

package localcluster

import (
	"errors"
	"sync/atomic"
)

var hasRaisedPriority atomic.Bool

// RaisePriority needs Linux.
func RaisePriority([]int) (restore func(), err error) {
	return func() {}, errors.New("raising the priority needs Linux")
}

func restoreThreadPriority() error { return nil }
