//go:build !linux

package bench

// raiseTimerResolution has nothing to do: kqueue timeouts are in nanoseconds.
func raiseTimerResolution() (restore func()) {
	return func() {}
}
