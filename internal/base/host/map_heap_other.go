//go:build !linux

package host

// MapHeap does nothing.
func MapHeap() {}
