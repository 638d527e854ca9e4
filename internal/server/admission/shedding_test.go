package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type halfClosingConnection struct {
	testConnection
	isHalfClosed bool
}

func (c *halfClosingConnection) CloseWrite() error {
	c.isHalfClosed = true
	return nil
}

func TestOnlyManyWritersAreShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(t)
		var reader halfClosingConnection
		readerClient := controller.AdmitConnection(&reader)
		readerClient.StartSmallWrite()
		readerClient.StartRequest("")

		var writers [minShedWriterCount]halfClosingConnection
		for index := range writers {
			require.False(t, writers[0].isHalfClosed)
			controller.AdmitConnection(&writers[index]).StartSmallWrite()
			controller.ShedWriters()
		}
		require.True(t, writers[0].isHalfClosed)
		time.Sleep(2 * shedCloseDelay)
		require.True(t, writers[0].isClosed.Load())
		require.False(t, reader.isHalfClosed || reader.isClosed.Load())
		readerClient.Close()
		require.NotContains(t, controller.writers, readerClient)
	})
}

func TestWriterThatRepeatsARefusedRequestIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(t)
		isShed := func(hasCommitted bool, clientID string, requestNumbers ...uint64) bool {
			var connection halfClosingConnection
			client := controller.AdmitConnection(&connection)
			if client.StartSmallWrite(); hasCommitted {
				client.RecordSmallCommit(time.Now())
			}
			for _, number := range requestNumbers {
				client.RecordSmallRefusal([]byte(clientID), number)
			}
			return connection.isHalfClosed
		}
		require.False(t, isShed(true, "gate", 1, 1), "a node with few writers")
		for range minShedWriterCount {
			require.False(t, isShed(true, "gate", 1, 2, 3), "different requests, as from a proxy")
		}
		require.False(t, isShed(true, "", 0, 0), "requests without an ID")
		require.False(t, isShed(false, "gate", 1, 1), "a connection without a commit")
		require.True(t, isShed(true, "gate", 1, 1))
		time.Sleep(2 * shedCloseDelay)
	})
}
