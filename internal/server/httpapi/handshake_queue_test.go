package httpapi

import (
	"context"
	"crypto/tls"
	"net"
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
	f := startTLSFixture(t, time.Hour)
	queue := &f.listener.handshakes
	require.NoError(t, queue.acquireSlot(t.Context()))
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	require.Error(t, tls.Client(writeOnlyConnection{connection}, f.options.TLSConfig).Handshake())
	f.waitUntil(func() bool { return queue.hasCounts(0, 1) })
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	f.waitUntil(func() bool { return queue.hasCounts(0, 0) })
	queue.releaseSlot()
	const alertRecordBytes = 7
	require.LessOrEqual(t, len(requireClosed(t, connection)), alertRecordBytes, "expected no ServerHello")
}

func TestHandshakeStopsIfClientDisconnectedBeforeItsGrant(t *testing.T) {
	listener := &tlsListener{handshakes: handshakeQueue{freeSlotCount: 1}}
	accepted := &clientSocket{}
	accepted.isPeerClosed.Store(true)
	socket := &handshakeSocket{LimitedConnection: listener.admission.AdmitConnection(accepted, 1), listener: listener}
	require.ErrorIs(t, socket.acquireSlot(t.Context()), net.ErrClosed)
}
