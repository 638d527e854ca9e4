package volume

import (
	"os"

	"golang.org/x/sys/unix"
)

func readBootID() (string, error) {
	return unix.Sysctl("kern.bootsessionuuid")
}

// getVolatileDirectory is on disk, as macOS mounts no tmpfs. The boot ID still
// invalidates the sync marker at a reboot.
func getVolatileDirectory() string {
	return os.TempDir()
}
