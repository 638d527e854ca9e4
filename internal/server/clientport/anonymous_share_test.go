package clientport

import (
	"bufio"
	"crypto/tls"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startPortWithoutSharedRate echoes each line, whose length counts as its body. The shared queue never advances,
// and a line with a credential that waits ends its connection.
func startPortWithoutSharedRate(t *testing.T) (dial func() *tls.Conn, anonymousCount *atomic.Int64) {
	anonymousCount = new(atomic.Int64)
	port, address := startPort(t, loadIdentity(t), func(connection *Connection) {
		for connection.WaitForRequest(time.Hour) == nil {
			line, _ := connection.Input.ReadString('\n')
			hasCredential := strings.HasPrefix(line, "token")
			if hasWaited := connection.PaceAnonymousRequest(len(line), func() bool { return hasCredential }); !hasCredential {
				anonymousCount.Add(1)
			} else if hasWaited {
				return
			}
			_, _ = connection.Write([]byte(line))
			connection.YieldPeriodically()
		}
	})
	port.anonymous.turn <- struct{}{}
	return func() *tls.Conn { return tls.Client(dialPort(t, address), &tls.Config{InsecureSkipVerify: true}) }, anonymousCount
}

func exchangeLines(t *testing.T, connection *tls.Conn, line string, lineCount int) {
	sendText(t, connection, strings.Repeat(line, lineCount))
	for index, input := 0, bufio.NewReader(connection); index < lineCount; index++ {
		_, err := input.ReadString('\n')
		require.NoError(t, err, "response %d of %d", index, lineCount)
	}
}

func TestExhaustedAnonymousShareDelaysOnlyAnonymousConnections(t *testing.T) {
	const lineCount = 1000
	dial, anonymousCount := startPortWithoutSharedRate(t)
	startTime := time.Now()
	sendText(t, dial(), strings.Repeat("probe\n", lineCount))
	require.Eventually(t, func() bool { return anonymousCount.Load() >= maxAnonymousRequestUnits }, testTimeout, time.Millisecond)
	exchangeLines(t, dial(), "token\n", lineCount)
	require.LessOrEqual(t, float64(anonymousCount.Load()), maxAnonymousRequestUnits+reservedUnitsPerSecond*time.Since(startTime).Seconds(), "requests without a credential")
}

// Each connection exhausts its reserved rate with random anonymous requests, as the pooled connection of a proxy can.
func TestProbesAndCredentialsNeedNoSharedRate(t *testing.T) {
	dial, _ := startPortWithoutSharedRate(t)
	for seed := range uint64(20) {
		random, connection := rand.New(rand.NewPCG(seed, 0)), dial()
		for remaining := maxAnonymousRequestUnits; remaining > 0; {
			unitCount := 1 + random.IntN(remaining)
			exchangeLines(t, connection, strings.Repeat("x", (unitCount-1)*anonymousUnitBytes)+"\n", 1)
			remaining -= unitCount
		}
		if seed%10 == 0 {
			exchangeLines(t, connection, "probe\n", 1)
		}
		exchangeLines(t, connection, "token"+strings.Repeat("x", random.IntN(200))+"\n", 200)
	}
}

// One request is preempted after it has read the clock, while others arrive.
func TestPreemptedRequestCreditsNoIntervalTwice(t *testing.T) {
	const preemption, preemptionCount = 20 * time.Millisecond, 10
	share, now, unitCount := newAnonymousShare(), time.Unix(1000, 0), 0
	takeUnit := func(getTime func() time.Time) (hasUnit bool) {
		if hasUnit = share.takeUnits(getTime, 1); hasUnit {
			unitCount++
		}
		return hasUnit
	}
	getTime := func() time.Time { return now }
	for range preemptionCount {
		takeUnit(func() time.Time {
			readTime := now
			now = now.Add(preemption)
			for range int(sharedUnitsPerSecond * preemption / time.Second) {
				takeUnit(getTime)
			}
			return readTime
		})
		for range int(sharedUnitsPerSecond * preemption / time.Second) {
			takeUnit(getTime)
		}
	}
	const duration = preemptionCount * preemption
	require.LessOrEqual(t, unitCount, sharedBurstUnits+int(sharedUnitsPerSecond*duration/time.Second), "units within %s", duration)
	require.GreaterOrEqual(t, unitCount, int(sharedUnitsPerSecond*duration/time.Second), "the share is below its rate")
}
