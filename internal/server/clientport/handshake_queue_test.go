package clientport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (q *handshakeQueue) hasCounts(freeSlotCount, waiterCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.freeSlotCount == freeSlotCount && q.waiters.Len() == waiterCount
}

func TestHandshakeQueueIsLIFOOnlyUnderOverload(t *testing.T) {
	for delay, expectedOrder := range map[time.Duration][]int{handshakeOverloadDelay - 1: {0, 1, 2}, handshakeOverloadDelay: {2, 1, 0}} {
		synctest.Test(t, func(t *testing.T) {
			queue := &handshakeQueue{overloadDelay: handshakeOverloadDelay}
			var order []int
			for index := range expectedOrder {
				go func() {
					if queue.acquireSlot(t.Context()) == nil {
						order = append(order, index)
						queue.releaseSlot()
					}
				}()
				synctest.Wait()
			}
			time.Sleep(delay)
			queue.releaseSlot()
			synctest.Wait()
			require.Equal(t, expectedOrder, order)
			require.True(t, queue.hasCounts(1, 0))
		})
	}
}

func TestCancellationConcurrentWithGrantLeaksNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 200 {
			queue := &handshakeQueue{}
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				if queue.acquireSlot(ctx) == nil {
					queue.releaseSlot()
				}
			}()
			synctest.Wait()
			cancel()
			queue.releaseSlot()
			synctest.Wait()
			require.True(t, queue.hasCounts(1, 0))
		}
	})
}

func TestQueuedHandshakeOfDisconnectedClientIsDropped(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the close of a connection during its handshake")
	}
	port, address := startPort(t, loadIdentity(t), func(*Connection) {})
	queue := &port.handshakes
	require.NoError(t, queue.acquireSlot(t.Context()))
	connection := dialPort(t, address)
	require.Error(t, tls.Client(writeOnlyConnection{connection}, &tls.Config{ServerName: "localhost"}).Handshake())
	require.Eventually(t, func() bool { return queue.hasCounts(0, 1) }, testTimeout, time.Millisecond)
	require.NoError(t, connection.CloseWrite())
	require.Eventually(t, func() bool { return queue.hasCounts(0, 0) }, testTimeout, time.Millisecond)
	queue.releaseSlot()
	received, err := io.ReadAll(connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	const alertRecordBytes = 7
	require.LessOrEqual(t, len(received), alertRecordBytes, "expected no ServerHello")
}

// writeOnlyConnection sends a ClientHello, and then abandons the handshake.
type writeOnlyConnection struct{ net.Conn }

func (writeOnlyConnection) Read([]byte) (int, error) { return 0, io.EOF }

func TestHandshakeStopsIfClientDisconnectedBeforeItsGrant(t *testing.T) {
	connection := &Connection{port: &Port{handshakes: handshakeQueue{freeSlotCount: 1}}}
	connection.socket.isPeerClosed.Store(true)
	secured := &tlsSocket{socket: &connection.socket, connection: connection}
	require.ErrorIs(t, secured.acquireSlot(t.Context()), net.ErrClosed)
}
