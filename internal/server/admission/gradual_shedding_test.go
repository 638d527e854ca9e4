package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// sendSmallWrite reports whether the write is served.
func sendSmallWrite(client *Client) bool {
	if client.ShouldShedWrite() {
		return false
	}
	client.StartSmallWrite()
	return true
}

func TestSlowNodeShedsAThirdOfItsWritersPerStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(t)
		writers := map[*Client]struct{}{}
		for range 30 {
			writers[controller.AdmitConnection(&testConnection{})] = struct{}{}
		}
		for _, step := range []struct {
			isShedding          bool
			expectedWriterCount int
		}{{false, 30}, {true, 19}, {true, 8}, {false, 8}, {true, 5}} {
			controller.SetShedding(step.isShedding)
			for client := range writers {
				if !sendSmallWrite(client) {
					client.Close()
					delete(writers, client)
				}
			}
			require.Len(t, writers, step.expectedWriterCount)
		}
		controller.SetShedding(true)
		time.Sleep(2 * sheddingStepLifetime)
		for client := range writers {
			require.True(t, sendSmallWrite(client), "a write after the end of the last step")
		}
	})
}

func TestClientWithoutAnotherNodeIsServedDuringShedding(t *testing.T) {
	for _, retryDelay := range []time.Duration{time.Millisecond, time.Second, time.Minute} {
		for _, keepsConnection := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				controller := newTestController(t)
				client, refusalCount, wasServed := controller.AdmitConnection(&testConnection{}), 0, true
				for range 32 {
					controller.SetShedding(true)
					isServed := sendSmallWrite(client)
					require.True(t, isServed || wasServed, "retryDelay=%v keepsConnection=%t: two refusals in a row", retryDelay, keepsConnection)
					if wasServed = isServed; !isServed {
						refusalCount++
					}
					if time.Sleep(retryDelay); !keepsConnection {
						client.Close()
						client = controller.AdmitConnection(&testConnection{})
					}
				}
				require.NotZero(t, refusalCount)
			})
		}
	}
}
