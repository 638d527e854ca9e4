package localcluster

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func skipIfUnsupported(t *testing.T, err error) {
	t.Helper()
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	require.NoError(t, err)
}

func TestPacketLossMakesTheSenderRetransmit(t *testing.T) {
	links, source, target := connectThroughLink(t)
	raw, err := source.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	for messageCount, info := 0, new(unix.TCPInfo); info.Total_retrans == 0; messageCount++ {
		require.Less(t, messageCount, 1000, "no segment was retransmitted")
		_, err := source.Write([]byte{1})
		require.NoError(t, err)
		_, err = io.ReadFull(target, make([]byte, 1))
		require.NoError(t, err)
		skipIfUnsupported(t, links.setPacketLoss(0.05))
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		}))
		require.NoError(t, err)
	}
}

func TestInterceptedSyncSucceedsAfterItsDelay(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	// The thread keeps its filter, so it must end with the test.
	runtime.LockOSThread()
	var delay atomic.Int64
	listener, err := interceptSyncs(&delay)
	skipIfUnsupported(t, err)
	defer func() { require.NoError(t, listener.Close()) }()

	require.NoError(t, file.Sync())
	delay.Store(int64(slowSyncDelay))
	startTime := time.Now()
	require.NoError(t, errors.Join(file.Sync(), unix.Fdatasync(int(file.Fd()))))
	require.GreaterOrEqual(t, time.Since(startTime), 2*slowSyncDelay)
}
