//go:build !linux

package diskemulator

import (
	"errors"
	"fmt"
	"time"
)

var errUnsupported = fmt.Errorf("emulated disks need Linux: %w", errors.ErrUnsupported)

// Disks exists only on Linux.
type Disks struct{ Layout }

// Start returns errors.ErrUnsupported.
func Start(Options) (*Disks, error) { return nil, errUnsupported }

// RunProcess returns errors.ErrUnsupported.
func RunProcess(string) error { return errUnsupported }

// ListProcessIDs returns nil.
func (*Disks) ListProcessIDs() []int { return nil }

// GetCPUTime returns 0.
func (*Disks) GetCPUTime() time.Duration { return 0 }

// Close returns nil.
func (*Disks) Close() error { return nil }

// CheckSupport returns errors.ErrUnsupported.
func CheckSupport(string) error { return errUnsupported }
