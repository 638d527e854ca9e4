//go:build amd64 || arm64

package cacheline

import "unsafe"

// prefetchAddresses reads count pointers from first on. A prefetch never faults.
//
//go:noescape
func prefetchAddresses(first *unsafe.Pointer, count int)
