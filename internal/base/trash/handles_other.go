//go:build !linux

package trash

import "os"

// isOnlyOpenHandle cannot tell without leases, so files are removed whole.
func isOnlyOpenHandle(*os.File) bool {
	return false
}
