//go:build !linux

package host

// ReadThreadTime returns zero outside Linux.
func ReadThreadTime() ThreadTime { return ThreadTime{} }
