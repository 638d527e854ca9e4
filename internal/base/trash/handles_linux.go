package trash

import (
	"os"

	"golang.org/x/sys/unix"
)

// isOnlyOpenHandle reports whether no process has another descriptor or a mapping
// of file, which is the kernel's condition for a write lease.
func isOnlyOpenHandle(file *os.File) bool {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err == nil
}
