package host

import "golang.org/x/sys/unix"

// EvictPages removes the clean pages of a range of a file from the page cache. A lengthBytes of 0 extends to the end.
func EvictPages(descriptor uintptr, offset, lengthBytes int64) {
	_ = unix.Fadvise(int(descriptor), offset, lengthBytes, unix.FADV_DONTNEED) // It is only advice.
}
