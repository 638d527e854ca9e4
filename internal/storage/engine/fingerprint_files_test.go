package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/fingerprint"
)

const fingerprintsPath = "/fingerprints"

// spaciousFS reports free space, and fails each creation of a fingerprint file with createErr unless that is nil.
type spaciousFS struct {
	vfs.FS
	createErr error
}

func (spaciousFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

func (f spaciousFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.createErr != nil && strings.HasPrefix(path, fingerprintsPath) {
		return nil, f.createErr
	}
	return f.FS.Create(path, category)
}

func openWithFingerprintFiles(t *testing.T, options Options, createErr error) *Engine {
	options.FingerprintFiles = fingerprint.OpenDirectory(spaciousFS{options.FS, createErr}, fingerprintsPath, []byte("secret"))
	return openTestEngine(t, options)
}

// writeFingerprintedStore leaves one table and its fingerprint file, and returns the path of that file.
func writeFingerprintedStore(t *testing.T, options Options) (values [][]byte, path string) {
	e := openWithFingerprintFiles(t, options, nil)
	values = ingestRandomRows(t, e)
	seekWithPayloads(t, e, values, 0)
	e.balanceTails()
	require.Greater(t, e.GetMetrics().SavedFingerprintBytes, e.GetMetrics().FingerprintBytes)
	require.NoError(t, e.Close())
	return values, fmt.Sprintf("%s/%06d.fingerprints", fingerprintsPath, e.lastNumber)
}

func TestRestartLoadsFingerprintsWithoutReadingRows(t *testing.T) {
	options := newFingerprintOptions()
	values, _ := writeFingerprintedStore(t, options)
	options.Deterministic = false
	e := openWithFingerprintFiles(t, options, nil)
	require.Eventually(t, func() bool { return e.GetMetrics().FingerprintBytes > 0 }, 5*time.Minute, time.Millisecond)
	require.Zero(t, e.GetMetrics().ScanReadBytes)

	ingestRandomRows(t, e)
	require.NotNil(t, e.current.Load().tables[0].fingerprints.Load(), "a table that was written before any lookup")
	require.Less(t, seekWithPayloads(t, e, values, 0), fingerprintedRowCount/20)
}

// A rebuild or a restored disk gives a table's number to other rows.
func TestFingerprintFileOfAnotherTableDecidesNothing(t *testing.T) {
	earlier, options := newFingerprintOptions(), newFingerprintOptions()
	earlierValues, path := writeFingerprintedStore(t, earlier)
	e := openWithFingerprintFiles(t, options, nil)
	writer, err := e.CreateTable(options.FS, "/delta-0", false)
	require.NoError(t, err)
	expected := []byte{1, 1, 'x'}
	for index := range earlierValues {
		require.NoError(t, writer.AddRow([]byte(formatKey(index)), expected))
	}
	require.NoError(t, errors.Join(writer.Close(), e.Ingest("/delta-0"), e.Close(), options.FS.MkdirAll(fingerprintsPath, directoryMode)))
	require.NoError(t, vfs.CopyAcrossFS(earlier.FS, path, options.FS, path))

	e = openWithFingerprintFiles(t, options, nil)
	view := e.AcquireView()
	defer view.Release()
	for index, value := range earlierValues {
		_, payload := fingerprint.SplitValue(value)
		actual, _, err := (&Candidate{view: view, table: view.tables[0]}).SeekRow([]byte(formatKey(index)), payload, nil)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.NoError(t, e.GetDamage())
}

func TestDamagedFingerprintFileIsReplaced(t *testing.T) {
	options := newFingerprintOptions()
	values, path := writeFingerprintedStore(t, options)
	content, err := durable.ReadLimitedFile(options.FS, path, 1<<20)
	require.NoError(t, err)
	overwriteFile(t, options.FS, path, []byte{^content[len(content)/2]}, int64(len(content)/2))

	e := openWithFingerprintFiles(t, options, nil)
	require.Zero(t, e.GetMetrics().FingerprintBytes)
	seekWithPayloads(t, e, values, 0)
	e.balanceTails()
	require.NoError(t, errors.Join(e.GetDamage(), e.Close()))
	require.NotZero(t, openWithFingerprintFiles(t, options, nil).GetMetrics().FingerprintBytes)
}

func TestFailedSaveOfFingerprintsStopsNothing(t *testing.T) {
	e := openWithFingerprintFiles(t, newFingerprintOptions(), errors.New("injected failure"))
	for range 3 {
		seekWithPayloads(t, e, ingestRandomRows(t, e), 0)
	}
	require.NotZero(t, e.GetMetrics().FingerprintBytes)
	require.NoError(t, errors.Join(e.GetDamage(), e.GetWriteFailure()))
}

func TestFingerprintFilesEndWithTheirTables(t *testing.T) {
	options := newFingerprintOptions()
	_, firstPath := writeFingerprintedStore(t, options)
	e := openWithFingerprintFiles(t, options, nil)
	ingestRandomRows(t, e)
	next := e.current.Load().layout.cloneTiers()
	next.bottom = nil
	require.NoError(t, e.commitLayout(next))
	names, err := options.FS.List(fingerprintsPath)
	require.NoError(t, err)
	require.Len(t, names, 1)
	require.NotEqual(t, options.FS.PathBase(firstPath), names[0])
}
