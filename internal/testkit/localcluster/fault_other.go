//go:build !linux

package localcluster

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
)

var errNeedsLinux = fmt.Errorf("this fault needs Linux: %w", errors.ErrUnsupported)

// CheckSyncInterception returns errors.ErrUnsupported if Options.InterceptsSyncs cannot work on this system.
func CheckSyncInterception() error { return errNeedsLinux }

func interceptSyncs(*atomic.Int64) (io.Closer, error) { return nil, errNeedsLinux }

func dropPackets(*net.TCPConn, float64) error { return errNeedsLinux }

func (*Node) throttleProcess() (repair func() error, err error) { return repairNothing, errNeedsLinux }
