package migrate_test

import (
	"archive/zip"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/migrate"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const dataDirectory = "/node-1"

var pebbleReleases = []string{"0.1.0", "0.1.0-stopped", "0.2.0-dev-at-version-1", "0.2.0-at-version-1"}

// loadRelease returns a disk with the store and the snapshot files that the binaries of a release have written.
func loadRelease(t *testing.T, release string) (*vfs.MemFS, *ledger.Genesis) {
	files, err := zip.OpenReader("../../../tests/testdata/releases/" + release + ".zip")
	require.NoError(t, err)
	defer func() { require.NoError(t, files.Close()) }()
	disk := vfs.NewCrashableMem()
	for _, file := range files.File {
		name := "/" + file.Name
		if strings.HasSuffix(name, "/") || !strings.HasPrefix(name, dataDirectory+"/store/") && !strings.HasPrefix(name, dataDirectory+"/snapshots/") {
			continue
		}
		content, err := fs.ReadFile(files, file.Name)
		require.NoError(t, errors.Join(err, durable.CreateDirectory(disk, path.Dir(name), 0o700), durable.ReplaceFile(disk, name, content)))
	}
	trust, err := fs.ReadFile(files, "config/trust.json")
	require.NoError(t, err)
	genesis, err := ledger.ParseGenesis(trust)
	require.NoError(t, err)
	isPebble, err := migrate.IsPebbleDatabase(disk, dataDirectory+"/store")
	require.NoError(t, err)
	require.True(t, isPebble)
	return disk, genesis
}

func openStore(disk vfs.FS, genesis *ledger.Genesis) (*store.Store, error) {
	return store.Open(store.Options{FS: disk, DataDirectory: dataDirectory, Genesis: genesis, Deterministic: true})
}

// readState opens the store, compares its rows with the state digest that the release has recorded, and verifies its snapshot files.
func readState(t *testing.T, disk vfs.FS, genesis *ledger.Genesis) store.HashedState {
	t.Helper()
	opened, err := openStore(disk, genesis)
	require.NoError(t, err)
	require.NoError(t, errors.Join(opened.VerifySnapshotFiles(nil), opened.Close()))
	state, err := store.VerifyBase(store.Options{FS: disk, Genesis: genesis, Deterministic: true}, dataDirectory+"/store", nil)
	require.NoError(t, err)
	require.Greater(t, state.Statement.ID.Version, ledger.Version(300))
	return state
}

func TestPowerLossAtEveryWriteOfAConversionLosesNothing(t *testing.T) {
	for _, release := range pebbleReleases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			disk, genesis := loadRelease(t, release)
			var mutex sync.Mutex
			var clones []*vfs.MemFS
			converted, err := openStore(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				for percent := 0; percent <= 100 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose; percent += 50 {
					clones = append(clones, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(uint64(len(clones)), 0))}))
				}
				return nil
			})), genesis)
			require.NoError(t, err)
			require.NoError(t, converted.Close())
			expected := readState(t, disk, genesis)
			require.Greater(t, len(clones), 30)
			for _, clone := range clones {
				require.Equal(t, expected, readState(t, clone, genesis))
			}
		})
	}
}

func TestFullDiskAtEveryWriteOfAConversionLosesNothing(t *testing.T) {
	original, genesis := loadRelease(t, "0.1.0")
	expected := readState(t, original.CrashClone(vfs.CrashCloneCfg{}), genesis)
	for failingWrite := int64(1); ; failingWrite++ {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		var writeCount atomic.Int64
		opened, err := openStore(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose && writeCount.Add(1) >= failingWrite {
				return syscall.ENOSPC
			}
			return nil
		})), genesis)
		if err == nil {
			require.NoError(t, opened.Close())
		} else {
			require.ErrorIs(t, err, syscall.ENOSPC)
			require.NotErrorIs(t, err, store.ErrDamaged)
		}
		require.Equal(t, expected, readState(t, disk, genesis))
		if writeCount.Load() < failingWrite {
			require.Greater(t, failingWrite, int64(10))
			return
		}
	}
}

func TestStoreIsRebuiltFromAPebbleBase(t *testing.T) {
	for _, release := range pebbleReleases {
		disk, genesis := loadRelease(t, release)
		expected := readState(t, disk.CrashClone(vfs.CrashCloneCfg{}), genesis)
		require.NoError(t, disk.RemoveAll(dataDirectory+"/store"))
		options := store.Options{FS: disk, DataDirectory: dataDirectory, Genesis: genesis, Deterministic: true}
		rebuilt, err := store.RebuildLocally(options, store.ReplayBounds{LogStartIndex: expected.Index, LogEndIndex: expected.Index}, nil)
		require.NoError(t, err)
		require.NoError(t, rebuilt.Close())
		require.Equal(t, expected, readState(t, disk, genesis))
	}
}
