package pacing

import "sync"

// Throttle paces a transfer. It is called with each amount, and its error ends
// the transfer. The methods of a nil Throttle do not pace.
type Throttle func(bytes int) error

// WaitForBytes calls t, unless it is nil.
func (t Throttle) WaitForBytes(bytes int) error {
	if t == nil {
		return nil
	}
	return t(bytes)
}

// Write implements io.Writer, so that a Throttle can be one end of a tee.
func (t Throttle) Write(data []byte) (int, error) {
	return len(data), t.WaitForBytes(len(data))
}

// SerializeCalls returns a Throttle that concurrent tasks can share.
func (t Throttle) SerializeCalls() Throttle {
	var mutex sync.Mutex
	return func(bytes int) error {
		mutex.Lock()
		defer mutex.Unlock()
		return t.WaitForBytes(bytes)
	}
}
