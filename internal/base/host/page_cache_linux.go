package host

import "golang.org/x/sys/unix"

// EvictPages removes the clean pages of a range of a file from the page cache. A lengthBytes of 0 extends to the end.
func EvictPages(descriptor uintptr, offset, lengthBytes int64) {
	_ = unix.Fadvise(int(descriptor), offset, lengthBytes, unix.FADV_DONTNEED) // It is only advice.
}

// DisableReadahead makes each read of a file as large on the disk as it is in the call, so that a paced reader causes no burst.
func DisableReadahead(descriptor uintptr) {
	_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_RANDOM) // It is only advice.
}

// PrefetchPages starts to read a range of a file into the page cache.
func PrefetchPages(descriptor uintptr, offset, lengthBytes int64) {
	_ = unix.Fadvise(int(descriptor), offset, lengthBytes, unix.FADV_WILLNEED) // It is only advice.
}
