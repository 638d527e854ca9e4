//go:build process

package tests

import (
	"bytes"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

// countCopiesOfLargeWrite commits a new client's first large write to mock nodes, and returns how many copies reached them.
// Each copy needs transferDuration. The first unreadyCount nodes have no majority, and hold every write.
func countCopiesOfLargeWrite(t *testing.T, language string, unreadyCount int, transferDuration time.Duration) int64 {
	var copyCount atomic.Int64
	// At 20 kB/s the value needs longer than the attempt timeout.
	const valueBytes = 400_000
	configuration := conformance.Configuration{AttemptTimeoutSeconds: 15, TimeoutSeconds: 29}
	for nodeIndex := range matrixNodeCount {
		configuration.Endpoints = append(configuration.Endpoints, startMockEndpoint(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/readyz" && nodeIndex < unreadyCount {
				http.Error(writer, formatMockError("unavailable"), http.StatusServiceUnavailable)
				return
			}
			if request.ContentLength >= valueBytes {
				copyCount.Add(1)
				if nodeIndex < unreadyCount {
					_, _ = io.Copy(io.Discard, request.Body) // The context reports a disconnect only after the body.
					<-request.Context().Done()
					return
				}
				timing.SleepContext(request.Context(), transferDuration)
			}
			serveHealthyRequest(writer, request)
		}))
	}
	configuration.PreferredEndpoint = configuration.Endpoints[0]
	program := getDriverCommand(t, language)
	startDriver(newContext(t), t, program, configuration).putValue("key", bytes.Repeat([]byte{'v'}, valueBytes))
	return copyCount.Load()
}

func TestFirstLargeWriteOfJavaAndTypeScriptHasOneCopy(t *testing.T) {
	t.Parallel()
	for _, language := range []string{"java", "typescript"} {
		t.Run(language+"/slow uplink", func(t *testing.T) {
			t.Parallel()
			require.EqualValues(t, 1, countCopiesOfLargeWrite(t, language, 0, 6*time.Second))
		})
		t.Run(language+"/two nodes without a majority", func(t *testing.T) {
			t.Parallel()
			require.EqualValues(t, 1, countCopiesOfLargeWrite(t, language, 2, 0))
		})
	}
}

func TestTypeScriptCallWindowGrowsWhileCallsWaitForTheNetwork(t *testing.T) {
	t.Parallel()
	// No call of a burst completes, so only time can raise the number in flight.
	const script = `
const { CallWindow } = require(process.argv[1]);
const { setTimeout: sleep } = require("node:timers/promises");
async function countAdmittedCalls(window, expectedCount) {
  let callCount = 0;
  for (let index = 0; index < 2000; index++) {
    window.runCall(Infinity, undefined, () => new Promise(() => callCount++));
  }
  for (const deadline = performance.now() + 30_000; callCount < expectedCount && performance.now() < deadline;) {
    await sleep(10);
  }
  await sleep(200);
  return callCount;
}
(async () => {
  const distant = new CallWindow();
  await distant.runCall(Infinity, undefined, () => sleep(1100));
  console.log(await countAdmittedCalls(distant, 1024), await countAdmittedCalls(new CallWindow(), 256), await countAdmittedCalls(new CallWindow(1, 1), 1));
})();`
	modulePath := filepath.Join(filepath.Dir(getDriverCommand(t, "typescript")[1]), "../src/wait_queue.js")
	output, err := exec.CommandContext(newContext(t), "node", "--eval", script, modulePath).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Equal(t, "1024 256 1\n", string(output))
}
