package host

import "time"

// ThreadTime is the processor time that one thread has used. It is zero where the system does not report it.
type ThreadTime struct {
	ThreadID int
	CPUTime  time.Duration
}
