//go:build !linux

package diskread

// File has no state except on Linux.
type File struct{}

// NewFile takes the descriptor of an open file that never changes.
func NewFile(uintptr, int64) *File { return &File{} }

// IsCached cannot tell, so the caller makes an ordinary read.
func (*File) IsCached(int64, int) bool { return true }

// Close releases what f has added to its descriptor.
func (*File) Close() {}

// CountDescriptors returns the number of descriptors that all files have added.
func CountDescriptors() int { return 0 }

func (*File) prepareDirectRead(int64, int) bool { return false }

func (*File) prefetchRange(int64, int) {}

type request struct{}

func submitReads([]*read) {}
