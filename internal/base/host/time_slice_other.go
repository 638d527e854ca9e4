//go:build !linux

package host

import "time"

func shortenTimeSlices(time.Duration) {}
