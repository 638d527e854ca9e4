//go:build !linux

package host

import (
	"errors"
	"net"
	"runtime/debug"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewFileSystem returns the operating system's file system.
func NewFileSystem() vfs.FS {
	return vfs.Default
}

func adviseHugePages(int64) {}

func allowHugePages(bool) {}

func limitMemory(budgetBytes int64) { debug.SetMemoryLimit(budgetBytes) }

func raiseMemoryLimit(int64) {}

func readMachineMemory() machineMemory { return machineMemory{} }

// AllocateForRandomReads is an ordinary allocation except on Linux.
func AllocateForRandomReads(sizeBytes int64) []byte { return make([]byte, sizeBytes) }

func limitResidentMemory() bool { return false }

func allocatePrefaultedPages() bool { return false }

func startSocketHolder() {}

// CanHoldUntilExit reports whether HoldUntilExit is available in this process.
func CanHoldUntilExit() bool {
	return false
}

// HoldUntilExit is available on Linux only.
func HoldUntilExit(net.Conn) error {
	return errors.ErrUnsupported
}

// ScheduleStallNotices has an effect on Linux only.
func ScheduleStallNotices(time.Time, time.Duration, time.Duration) {}

// EvictPages has an effect on Linux only.
func EvictPages(uintptr, int64, int64) {}

// DisableReadahead has an effect on Linux only.
func DisableReadahead(uintptr) {}

// NewPacedFileSystem paces on Linux only.
func NewPacedFileSystem(int64) vfs.FS {
	return NewFileSystem()
}

func setTimerSlack(time.Duration) {}

func getTimerSlack() time.Duration { return 0 }

func startWriteback(uintptr, int64) error { return nil }
