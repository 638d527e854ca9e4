//go:build !cgo

package store

// Without cgo, Pebble allocates blocks with the Go allocator.
const isBlockCacheOnHeap = true
