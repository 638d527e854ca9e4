//go:build process

package tests

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJavaWatchKeepsItsCursorAndEndsWithItsClient(t *testing.T) {
	t.Parallel()
	ctx, disconnected := newContext(t), make(chan struct{}, 16)
	endpoint := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Ledger-Id", "abcd")
		writeMockEvent(writer, "2.2", "key")
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
		disconnected <- struct{}{}
	})
	command := getJavaCheckCommand(t, "WatchCheck", endpoint)
	var output strings.Builder
	process := exec.CommandContext(ctx, command[0], command[1:]...)
	process.Stdout, process.Stderr = &output, t.Output()
	input, err := process.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	select {
	case <-disconnected:
	case <-ctx.Done():
	}
	require.NoError(t, input.Close())
	require.NoError(t, process.Wait(), "the connection must end before the process")
	require.Equal(t, "a null prefix is refused\n2.1@abcd\n2.2@abcd\n", output.String())
}
