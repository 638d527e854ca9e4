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
