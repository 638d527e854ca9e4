//go:build process

package tests

import (
	"net/http"
	"testing"
)

func TestJavaAttemptReleasesTheConnectionOfAnUnreadResponse(t *testing.T) {
	t.Parallel()
	endpoint := startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush() // The context reports a disconnect.
		<-request.Context().Done()
	})
	requireProgramSucceeds(newContext(t), t, getJavaCheckCommand(t, "ConnectionLeakCheck", endpoint))
}
