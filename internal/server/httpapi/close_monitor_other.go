//go:build !linux

package httpapi

// closeMonitor needs Linux. Elsewhere, the request of a closed connection ends at its deadline.
type closeMonitor struct{}

func startCloseMonitor() (*closeMonitor, error) { return &closeMonitor{}, nil }

func (*closeMonitor) addSocket(*clientSocket) (remove func()) { return func() {} }

func (*closeMonitor) Close() error { return nil }
