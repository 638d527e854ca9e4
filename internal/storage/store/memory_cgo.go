//go:build cgo

package store

const isBlockCacheOnHeap = false
