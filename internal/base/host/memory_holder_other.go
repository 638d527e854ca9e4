//go:build !linux || !amd64

package host

func startMemoryHolder() {}
