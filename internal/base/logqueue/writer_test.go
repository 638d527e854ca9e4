package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputLosesOnlyReportedLines(t *testing.T) {
	const lineCount, lineBytes = 5000, 1000
	reader, output := io.Pipe()
	writer := NewWriter(output)
	droppedCount := 0
	writer.OnDropped = func(count int) { droppedCount += count }
	for index := range lineCount {
		fmt.Fprintf(writer, "%*d\n", lineBytes, index)
	}
	require.False(t, writer.WaitUntilDrained(time.Millisecond))

	go func() {
		writer.WaitUntilDrained(time.Hour)
		_ = output.Close()
	}()
	receivedCount, previousIndex := 0, -1
	for scanner := bufio.NewScanner(reader); scanner.Scan(); receivedCount++ {
		index, err := strconv.Atoi(strings.TrimSpace(scanner.Text()))
		require.NoError(t, err)
		require.Greater(t, index, previousIndex)
		previousIndex = index
	}
	require.LessOrEqual(t, receivedCount, 2*(maxQueuedBytes/lineBytes+1))
	require.Equal(t, lineCount, receivedCount+droppedCount)
}
