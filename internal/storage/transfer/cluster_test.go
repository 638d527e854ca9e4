package transfer

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func startTestSource(t *testing.T, handler http.HandlerFunc) *Cluster {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return NewCluster(server.Client(), []string{server.URL}, 1<<30)
}

func getQueryNumber(request *http.Request, name string) int {
	number, _ := strconv.Atoi(request.URL.Query().Get(name))
	return number
}

// newRequestBarrier returns a function that blocks until count requests wait in it at once.
func newRequestBarrier(count int64) func(*http.Request) {
	var waiterCount atomic.Int64
	reached := make(chan struct{})
	release := sync.OnceFunc(func() { close(reached) })
	return func(request *http.Request) {
		defer waiterCount.Add(-1)
		if waiterCount.Add(1) == count {
			release()
		}
		select {
		case <-reached:
		case <-request.Context().Done():
		}
	}
}

func collectFrames(t *testing.T, source *Cluster, first, lastPrefetched, last int) (collected [][]byte, _ error) {
	for frames, err := range source.IterateRecordPages(t.Context(), ledger.Version(first), ledger.Version(lastPrefetched), ledger.Version(last)) {
		if err != nil {
			return collected, err
		}
		collected = append(collected, frames...)
	}
	return collected, nil
}

func TestRecordPagesOfAnySizeArriveInOrderUntilAFailure(t *testing.T) {
	frames := buildFrames(401)
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		first, lastPrefetched, last, lastReadable := 1+random.IntN(50), random.IntN(450), 350+random.IntN(51), 50+random.IntN(700)
		source := startTestSource(t, func(writer http.ResponseWriter, request *http.Request) {
			from := getQueryNumber(request, "from")
			if from > lastReadable {
				http.Error(writer, "injected", http.StatusForbidden)
				return
			}
			pageLast := from + rand.New(rand.NewPCG(seed, uint64(from))).IntN(1+int(seed))
			_, _ = writer.Write(slices.Concat(frames[from-1 : min(pageLast, lastReadable, len(frames))]...))
		})
		actual, err := collectFrames(t, source, first, lastPrefetched, last)
		require.Equal(t, lastReadable < last, err != nil, "seed=%d error=%v", seed, err)
		require.Equal(t, frames[first-1:min(last, lastReadable)], actual, "seed=%d", seed)
	}
}

func TestRecordRequestsAreConcurrentAndBounded(t *testing.T) {
	const lastPrefetched = 200
	frames, waitForOthers := buildFrames(251), newRequestBarrier(MaxConcurrency)
	var consumedCount, earlyCount atomic.Int64
	source := startTestSource(t, func(writer http.ResponseWriter, request *http.Request) {
		from := getQueryNumber(request, "from")
		if distance := from - int(consumedCount.Load()); distance > MaxConcurrency*rangePageCount || from > lastPrefetched && distance > 1 {
			earlyCount.Add(1)
		}
		if from > 1 {
			waitForOthers(request)
		}
		_, _ = writer.Write(frames[from-1])
	})
	for page, err := range source.IterateRecordPages(t.Context(), 1, lastPrefetched, ledger.Version(len(frames))) {
		require.NoError(t, err)
		consumedCount.Add(int64(len(page)))
	}
	require.EqualValues(t, len(frames), consumedCount.Load())
	require.Zero(t, earlyCount.Load())
}

func TestFileDownloadAssemblesItsPages(t *testing.T) {
	t.Parallel()
	expected := make([]byte, 3*filePageBytes+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	// With several nodes, a round-robin proxy reaches the only one that has the file in turn.
	for _, test := range []struct{ pageBytes, nodeCount int }{{filePageBytes, 1}, {700_000, 1}, {1_500_000, 1}, {filePageBytes, 5}} {
		var requestCount atomic.Int64
		waitForOthers := newRequestBarrier(4)
		downloader := NewFileDownloader(startTestSource(t, func(writer http.ResponseWriter, request *http.Request) {
			if waitForOthers(request); int(requestCount.Add(1))%test.nodeCount != 0 {
				http.NotFound(writer, request)
				return
			}
			offset := getQueryNumber(request, "offset")
			_, _ = writer.Write(expected[offset:min(offset+test.pageBytes, len(expected))])
		}))
		filePath, sizeBytes := filepath.Join(t.TempDir(), "table"), int64(len(expected))
		require.NoError(t, downloader.DownloadFile(t.Context(), "id", sizeBytes, filePath), "%+v", test)
		actual, err := os.ReadFile(filePath)
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, actual), "%+v", test)
		if test.nodeCount == 1 {
			require.ErrorContains(t, downloader.DownloadFile(t.Context(), "id", sizeBytes-1, filePath), "expected a file of")
			require.ErrorContains(t, downloader.DownloadFile(t.Context(), "id", sizeBytes+1, filePath), "expected a file of")
		}
	}
}

func buildFrames(count int) (frames [][]byte) {
	for index := range count {
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 2, Version: ledger.Version(index + 1)}, Writes: []ledger.Write{{Key: []byte("key"), Value: make([]byte, 100)}}}
		frames = append(frames, record.AppendFrame(nil))
	}
	return frames
}
