package trash

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// checkOnlyOpenHandle succeeds if no process has another descriptor or a mapping
// of file, which is the kernel's condition for a write lease.
func checkOnlyOpenHandle(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	} else if errors.Is(err, unix.EAGAIN) {
		return errOpenElsewhere
	}
	return err
}
