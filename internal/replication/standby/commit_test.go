package standby

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

// crashRecorder copies a data directory before each write operation, which is what a killed process leaves.
type crashRecorder struct {
	mutex     sync.Mutex
	isEnabled bool
	images    []map[string][]byte
}

func (r *crashRecorder) wrapFileSystem(directory string) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !r.isEnabled || operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		image := map[string][]byte{}
		r.images = append(r.images, image)
		return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				var content []byte
				if content, err = os.ReadFile(filepath.Join(directory, name)); err == nil {
					image[name] = content
				}
			}
			if errors.Is(err, fs.ErrNotExist) { // An earlier operation of another goroutine has removed it.
				return nil
			}
			return err
		})
	}))
}

func (r *crashRecorder) setEnabled(isEnabled bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isEnabled = isEnabled
}

func newFollowerOptions(t *testing.T, directory string, genesis *ledger.Genesis) Options {
	syncMarker, err := rejoin.OpenSyncMarker(vfs.NewMem(), "marker", "boot")
	require.NoError(t, err)
	options := Options{
		SyncMarker: syncMarker,
		Store:      statewriter.GetStoreOptions(directory, genesis), NodeDirectory: Directory(directory),
		Cluster: transfer.NewCluster(http.DefaultClient, []string{"http://127.0.0.1:1"}, 1), Logger: slog.New(slog.DiscardHandler),
	}
	options.Store.FS, options.Store.Deterministic = vfs.Default, true
	return options
}

// preparePromotion leaves a held Follower whose store has tables, and unflushed records after them.
func preparePromotion(t *testing.T, options Options, source *ledgerfixture.Ledger, random *rand.Rand) (*Follower, *Promotion) {
	f, err := Open(t.Context(), options)
	require.NoError(t, err)
	flushIndex := 10 + random.IntN(len(source.Frames)-11)
	for index, frame := range source.Frames[1:] {
		if require.NoError(t, f.addFrame(frame)); index == flushIndex {
			require.NoError(t, f.writer.FlushState())
		}
	}
	report, err := f.describeState()
	require.NoError(t, err)
	report.StateID, report.LogIndex = "state", f.writer.Store.GetPosition().Log.Index
	require.NoError(t, errors.Join(f.writer.Chunks.Sync(), f.files.writeFile(holdFileName, report)))
	genesis, _, err := ledger.NewGenesis("test", source.Genesis.ChunkSizeBytes, ledger.Version(2+random.IntN(3)), []ledger.NodeID{1}, 3, rand.NewChaCha8([32]byte{2}))
	require.NoError(t, err)
	genesis.Parent, genesis.CreatedAt = &report.Parent, report.Time
	report.Parent.Genesis, report.Parent.FirstTerm = source.Genesis, 1<<20
	promotion := &Promotion{Genesis: genesis, StateID: report.StateID}
	for index := range 1 + random.IntN(2) {
		promotion.Transactions = append(promotion.Transactions, []SystemWrite{{Key: fmt.Append(nil, "later-", index), Value: []byte("value")}})
	}
	return f, promotion
}

func describeMember(t *testing.T, directory string, genesis *ledger.Genesis) string {
	promoted, err := store.Open(statewriter.GetStoreOptions(directory, genesis))
	require.NoError(t, err)
	defer func() { require.NoError(t, promoted.Close()) }()
	position := promoted.GetPosition()
	_, root, _ := promoted.GetDurableRoot()
	return fmt.Sprint(position.Log, position.LastID, position.Digest, root)
}

func TestPromotionSurvivesACrashAtEachWrite(t *testing.T) {
	for seed := range uint64(2) {
		random, directory, recorder := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), new(crashRecorder)
		source := ledgerfixture.New(t).ExtendLedger(2+random.IntN(3), 'a')
		options := newFollowerOptions(t, directory, source.Genesis)
		options.Store.FS = recorder.wrapFileSystem(directory)
		follower, promotion := preparePromotion(t, options, source, random)
		recorder.setEnabled(true)
		require.NoError(t, CompletePromotion(t.Context(), options, promotion, follower))
		recorder.setEnabled(false)
		expected, visited := describeMember(t, directory, promotion.Genesis), map[string]bool{}
		for index, image := range recorder.images {
			imageText := fmt.Sprint(image)
			if visited[imageText] {
				continue
			}
			visited[imageText] = true
			crashed := t.TempDir()
			for name, content := range image {
				path := filepath.Join(crashed, name)
				require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
			}
			err := CompletePromotion(t.Context(), newFollowerOptions(t, crashed, source.Genesis), promotion, nil)
			require.NoError(t, err, "a crash prevents the promotion: seed %d, write %d", seed, index)
			require.Equal(t, expected, describeMember(t, crashed, promotion.Genesis), "seed %d, write %d", seed, index)
		}
		require.Greater(t, len(visited), 20)
		t.Logf("seed %d has %d crash states", seed, len(visited))
	}
}

// Each completion follows a restart, and is repeated as after a crash before the node's trust.json.
func TestOnlyAnUnclaimedMarkerSparesThePromotedNodeItsRejoin(t *testing.T) {
	for mark, expected := range map[rejoin.StandbyMark]rejoin.DiskCheckResult{
		rejoin.MarkUnclaimed: rejoin.DiskIsCurrent, rejoin.MarkAbsent: rejoin.DiskUnverified, rejoin.MarkClaimed: rejoin.DiskIsOutdated,
	} {
		source := ledgerfixture.New(t).ExtendLedger(2, 'a')
		options := newFollowerOptions(t, t.TempDir(), source.Genesis)
		follower, promotion := preparePromotion(t, options, source, rand.New(rand.NewPCG(0, 0)))
		if mark == rejoin.MarkClaimed {
			require.NoError(t, options.SyncMarker.RecordSync(7, 7))
		}
		if mark != rejoin.MarkAbsent {
			actual, err := options.SyncMarker.RecordUnclaimed()
			require.NoError(t, err)
			require.Equal(t, mark, actual)
		}
		markID, err := options.SyncMarker.ReadMarkID()
		require.NoError(t, err)
		promotion.MarkIDs = []rejoin.MarkID{markID}
		require.NoError(t, follower.Close())
		for range 2 {
			require.NoError(t, CompletePromotion(t.Context(), options, promotion, nil))
			log, recovery, err := wal.Open(wal.Options{FS: vfs.Default, Directory: follower.files.getPath(datadir.WALDirectoryName)})
			require.NoError(t, err)
			require.NoError(t, log.Close())
			actual, err := options.SyncMarker.CheckDisk(0, 0, recovery.Sequence)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "the verdict on the promoted disk, with mark %d", mark)
		}
	}
}
