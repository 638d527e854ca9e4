package clientport

import (
	"bufio"
	"crypto/tls"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestExhaustedAnonymousShareDelaysOnlyAnonymousConnections(t *testing.T) {
	const burstCount, lineCount = 4, 100
	var anonymousCount atomic.Int64
	port, address := startPort(t, loadIdentity(t), func(connection *Connection) {
		for connection.WaitForRequest(time.Hour) == nil {
			line, _ := connection.Input.ReadString('\n')
			if line == "token\n" {
				connection.MarkAuthenticated()
			} else {
				anonymousCount.Add(1)
			}
			_, _ = connection.Write([]byte(line))
			connection.PaceRequest(0)
		}
	})
	port.anonymous.limiter.SetLimit(rate.Every(time.Hour))
	port.anonymous.limiter.SetBurst(burstCount)
	sendText(t, tls.Client(dialPort(t, address), &tls.Config{InsecureSkipVerify: true}), strings.Repeat("probe\n", lineCount))
	require.Eventually(t, func() bool { return len(port.anonymous.turn) == 1 || anonymousCount.Load() == lineCount }, testTimeout, time.Millisecond)

	authenticated := tls.Client(dialPort(t, address), &tls.Config{InsecureSkipVerify: true})
	sendText(t, authenticated, strings.Repeat("token\n", lineCount))
	for index, input := 0, bufio.NewReader(authenticated); index < lineCount; index++ {
		_, err := input.ReadString('\n')
		require.NoError(t, err)
	}
	require.EqualValues(t, burstCount+1, anonymousCount.Load(), "requests without a credential")
}
