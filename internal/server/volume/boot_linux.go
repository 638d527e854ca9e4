package volume

import "os"

func readBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(content), err
}

func getVolatileDirectory() string {
	return "/dev/shm"
}
