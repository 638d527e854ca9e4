package catchup

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

func startServer(t testing.TB, handler http.Handler) Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return Client{PeerID: 4, StallTimeout: time.Minute, Get: func(ctx context.Context, _ ledger.NodeID, path string, _ http.Header) (*http.Response, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+path, nil)
		require.NoError(t, err)
		return server.Client().Do(request)
	}}
}

func TestLeaseRetainsFilesUntilItExpires(t *testing.T) {
	h := generateSmallHistory(t, 1, baseFlushCount+1)
	node := h.newNode(t, 1)
	source := node.openSource()
	inventory, err := source.GetInventory(t.Context(), 2)
	require.NoError(t, err)
	openDelta := func() error {
		stream, err := source.OpenSnapshotFile(t.Context(), 2, inventory.Deltas[0].Name, 0)
		if err != nil {
			return err
		}
		return stream.Close()
	}
	node.applyThrough(baseFlushCount)
	for range 3 {
		source.ExpireLeases()
		require.NoError(t, openDelta())
	}
	source.ExpireLeases()
	source.ExpireLeases()
	node.applyThrough(baseFlushCount + 1)
	require.Empty(t, node.listFiles("snapshots", inventory.Deltas[0].Name))
	require.ErrorContains(t, openDelta(), "no lease of node 2")

	source.Close()
	_, err = source.GetInventory(t.Context(), 2)
	require.ErrorIs(t, err, errSourceClosed)
}

func TestSourceReportsItsOwnDamageOverHTTP(t *testing.T) {
	h := generateSmallHistory(t, 2, baseFlushCount)
	base := path.Join("snapshots", snapshot.FormatBaseName(getFlushIndex(snapshot.BaseIntervalFlushes)))
	reference := h.newNode(t, len(h.batches))
	intact := startServer(t, NewHandler(reference.openSource(), func(error) {}))
	for _, scenario := range []struct {
		directory, suffix string
		expected          error
	}{{"snapshots", ".delta", store.ErrDamaged}, {base, ".sst", store.ErrDamaged}, {"ledger", ".chunk", ledger.ErrCorrupt}} {
		for _, isRemoved := range []bool{false, true} {
			source, node, reported := h.newNode(t, len(h.batches)), h.newNode(t, 0), make(chan error, 10)
			peer := startServer(t, NewHandler(source.openSource(), func(err error) { reported <- err }))
			target := source.listFiles(scenario.directory, scenario.suffix)[1]
			if isRemoved {
				require.NoError(t, source.options.FS.Remove(target))
			} else {
				source.flipByte(target, 300)
			}
			require.NoError(t, Run(t.Context(), node.getOptions(peer, intact)))
			node.requireEqual(reference)
			// Only a base's MANIFEST shows that a table is missing, and only the scrub reads that.
			if !isRemoved || scenario.suffix != ".sst" {
				require.NotEmpty(t, reported, target)
				require.ErrorIs(t, <-reported, scenario.expected)
			}
		}
	}
}

func TestInvalidRequestIsRefusedAndIsNotDamage(t *testing.T) {
	client := startServer(t, NewHandler(generateSmallHistory(t, 3, 2).newNode(t, 2).openSource(), func(err error) {
		if errors.Is(err, store.ErrDamaged) || errors.Is(err, ledger.ErrCorrupt) {
			t.Errorf("reported as damage: %v", err)
		}
	}))
	_, err := client.GetInventory(t.Context(), 1)
	require.NoError(t, err)
	for request, expected := range map[string]string{
		filePath + "?receiver=1&offset=0&name=../store.lock":                   "no lease of node 1 covers",
		filePath + "?receiver=1&offset=0&name=" + snapshot.FormatDeltaName(99): "no lease of node 1 covers",
		filePath + "?receiver=1&offset=-1":                                     "parameter offset",
		framesPath + "?first=0&last=1":                                         "the ledger holds 1 to 12",
		framesPath + "?first=2&last=13":                                        "the ledger holds 1 to 12",
		chunkPath + "?first=77":                                                "not in the ledger",
		"/catchup/v2/inventory":                                                "HTTP status 404",
	} {
		_, err := client.openStream(t.Context(), request)
		require.ErrorContains(t, err, expected, request)
	}
}

func TestStalledPeerTimesOut(t *testing.T) {
	for _, prefix := range []string{"", "{"} {
		client := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if prefix != "" {
				_, _ = io.WriteString(writer, prefix)
				_ = http.NewResponseController(writer).Flush()
			}
			<-request.Context().Done()
		}))
		client.StallTimeout = 50 * time.Millisecond
		err := Run(t.Context(), generateSmallHistory(t, 4, 1).newNode(t, 0).getOptions(client))
		require.ErrorIs(t, err, ErrNoSource)
		require.Regexp(t, "node 4: .*peer sent nothing for 50ms", err.Error())
	}
}

func TestNewerInventoryFormatIsRefused(t *testing.T) {
	_, err := parseInventory([]byte(`{"format_version": 2, "deltas": "changed"}`))
	require.ErrorContains(t, err, "inventory format version is 2, expected 1")
}

func FuzzParseInventory(f *testing.F) {
	inventory, err := generateSmallHistory(f, 5, baseFlushCount).newNode(f, baseFlushCount).openSource().GetInventory(f.Context(), 1)
	require.NoError(f, err)
	inventory.BaseFiles, inventory.Deltas = inventory.BaseFiles[:1], inventory.Deltas[:2]
	encoding, err := json.Marshal(inventory)
	require.NoError(f, err)
	f.Add(encoding)
	f.Add([]byte(strings.Replace(string(encoding), "/", "/../../", 1)))
	f.Fuzz(func(t *testing.T, encoding []byte) {
		inventory, err := parseInventory(encoding)
		if err != nil {
			return
		}
		require.GreaterOrEqual(t, inventory.GetDurableIndex(), inventory.BaseIndex)
		for _, file := range inventory.BaseFiles {
			require.Equal(t, snapshot.FormatBaseName(inventory.BaseIndex), path.Dir(path.Clean(file.Name)))
		}
	})
}

// BenchmarkRunOverLoopback copies a ledger, a base and deltas to an empty disk, unthrottled.
func BenchmarkRunOverLoopback(b *testing.B) {
	h := generateHistory(b, 6, baseFlushCount, 64<<20, 25_000, 700)
	source := h.attachNode(b, vfs.Default, b.TempDir())
	source.options.Deterministic = false
	client := startServer(b, NewHandler(source.openSource(), func(error) {}))
	source.applyThrough(len(h.batches))
	for b.Loop() {
		options := h.attachNode(b, vfs.Default, b.TempDir()).getOptions(client)
		options.Store.Deterministic = false
		options.OnProgress = func(progress Progress) { b.SetBytes(progress.ReceivedBytes) }
		require.NoError(b, Run(b.Context(), options))
	}
}

func TestFilesThatOnlyLeasesRetainAreListedAndFreed(t *testing.T) {
	node := generateSmallHistory(t, 1, baseFlushCount+1).newNode(t, 1)
	source := node.openSource()
	inventory, err := source.GetInventory(t.Context(), 2)
	require.NoError(t, err)
	retained, err := source.store.ListRetainedPaths()
	require.NoError(t, err)
	require.Empty(t, retained.Pinned)

	node.applyThrough(baseFlushCount)
	retained, err = source.store.ListRetainedPaths()
	require.NoError(t, err)
	require.Len(t, retained.Pinned, snapshot.BaseIntervalFlushes)
	require.Equal(t, inventory.Deltas[0].Name, path.Base(retained.Pinned[0]))
	source.ReleaseAllLeases()
	require.Empty(t, node.listFiles("snapshots", inventory.Deltas[0].Name))
}
