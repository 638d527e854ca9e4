package clientport

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type numberedConnection struct {
	net.Conn
	number   int
	isClosed bool
}

func (c *numberedConnection) Close() error {
	c.isClosed = true
	return nil
}

// startFullAcceptQueue accepts from an endless backlog.
func startFullAcceptQueue(capacity int) (*acceptQueue, *[]*numberedConnection) {
	var accepted []*numberedConnection
	queue := startAcceptQueue(func() (net.Conn, error) {
		accepted = append(accepted, &numberedConnection{number: len(accepted)})
		return accepted[len(accepted)-1], nil
	}, func() int { return capacity }, handshakeOverloadDelay)
	synctest.Wait()
	return queue, &accepted
}

func TestAcceptQueueIsLIFOOnlyUnderOverload(t *testing.T) {
	for delay, expectedNumber := range map[time.Duration]int{handshakeOverloadDelay - 1: 0, handshakeOverloadDelay: 2} {
		synctest.Test(t, func(t *testing.T) {
			queue, _ := startFullAcceptQueue(3)
			defer queue.closeWithError(io.EOF)
			time.Sleep(delay)
			connection, err := queue.popConnection()
			require.NoError(t, err)
			require.Equal(t, &numberedConnection{number: expectedNumber}, connection)
		})
	}
}

func TestAcceptQueueIsBoundedAndClosesItsConnections(t *testing.T) {
	for capacity, expectedCount := range map[int]int{-1: 1, 3: 3} {
		synctest.Test(t, func(t *testing.T) {
			queue, accepted := startFullAcceptQueue(capacity)
			require.Len(t, *accepted, expectedCount)
			_, err := queue.popConnection()
			require.NoError(t, err)
			synctest.Wait()
			queue.closeWithError(io.EOF)
			synctest.Wait()
			require.Len(t, *accepted, expectedCount+1)
			for _, connection := range *accepted {
				require.Equal(t, connection.number > 0, connection.isClosed, "connection %d", connection.number)
			}
			_, err = queue.popConnection()
			require.ErrorIs(t, err, io.EOF)
		})
	}
}
