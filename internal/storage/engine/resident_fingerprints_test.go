package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/fingerprint"
)

const fingerprintedRowCount = 5000

func ingestRandomRows(t *testing.T, e *Engine) (values [][]byte) {
	path := fmt.Sprint("/delta-", e.lastNumber)
	writer, err := e.CreateTable(e.options.FS, path, false)
	require.NoError(t, err)
	values = addRandomRows(t, writer, fingerprintedRowCount)
	require.NoError(t, writer.Close())
	require.NoError(t, e.Ingest(path))
	return values
}

// seekWithPayloads looks up each put with its own payload, or with that of the row at the given distance. It returns the pages that it has read.
func seekWithPayloads(t *testing.T, e *Engine, values [][]byte, distance int) (pageCount int) {
	view, before := e.AcquireView(), e.GetMetrics().LookupReadBytes
	defer view.Release()
	for index, expected := range values {
		if expected == nil {
			continue
		}
		_, payload := fingerprint.SplitValue(values[(index+distance)%len(values)])
		actual, found, err := (&Candidate{view: view, table: view.tables[0]}).SeekRow([]byte(formatKey(index)), payload, nil)
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, expected, actual)
	}
	return int(e.GetMetrics().LookupReadBytes-before) / pageBytes
}

func newFingerprintOptions() Options {
	options := newTestOptions(vfs.NewMem())
	options.Shape = DefaultShape
	return options
}

func TestNewTableConfirmsRequestedRowsWithoutARead(t *testing.T) {
	e := openTestEngine(t, newFingerprintOptions())
	values := ingestRandomRows(t, e)
	require.Zero(t, e.GetMetrics().FingerprintBytes, "no lookup has had a payload")
	require.Greater(t, seekWithPayloads(t, e, values, 0), fingerprintedRowCount/2)

	ingestRandomRows(t, e)
	require.Less(t, seekWithPayloads(t, e, values, 0), fingerprintedRowCount/100)
	require.Greater(t, seekWithPayloads(t, e, values, 1), fingerprintedRowCount/2, "lookups with another payload")
}

func TestTableOfAnEarlierProcessGetsFingerprintsInTheBackground(t *testing.T) {
	options := newFingerprintOptions()
	e := openTestEngine(t, options)
	values := ingestRandomRows(t, e)
	require.NoError(t, e.Close())
	options.Deterministic = false
	e = openTestEngine(t, options)
	for deadline := time.Now().Add(5 * time.Minute); seekWithPayloads(t, e, values, 0) >= fingerprintedRowCount/20; {
		require.True(t, time.Now().Before(deadline), "lookups still read their rows")
	}
}

func TestFingerprintsStayWithinTheMemoryBound(t *testing.T) {
	options := newFingerprintOptions()
	options.MemoryBytes = 250 << 10
	e := openTestEngine(t, options)
	for round := range 6 {
		seekWithPayloads(t, e, ingestRandomRows(t, e), 0)
		metrics := e.GetMetrics()
		require.LessOrEqual(t, metrics.ResidentTailBytes+metrics.FingerprintBytes, uint64(options.MemoryBytes))
		require.Equal(t, metrics.TailBytes, metrics.ResidentTailBytes)
		require.Equal(t, round > 0, metrics.FingerprintBytes > 0)
	}
}

func TestStepsFreeTheFingerprintsThatTheyConsume(t *testing.T) {
	e := openTestEngine(t, newFingerprintOptions())
	seekWithPayloads(t, e, ingestRandomRows(t, e), 0)
	values := ingestRandomRows(t, e)
	newest, next := e.current.Load().tables[0], e.current.Load().layout.cloneTiers()
	wholeBytes := newest.fingerprints.Load().GetSizeBytes()

	consumedCount := fingerprintedRowCount - 100
	next.tiers[0].removeRange(KeyRange{End: []byte(formatKey(consumedCount))}, 0)
	require.NoError(t, e.commitLayout(next))
	require.Less(t, newest.fingerprints.Load().GetSizeBytes(), wholeBytes)
	for index := consumedCount; index < fingerprintedRowCount; index++ {
		_, payload := fingerprint.SplitValue(values[index])
		require.Equal(t, values[index], newest.fingerprints.Load().ConfirmRow([]byte(formatKey(index)), payload))
	}
	seekWithPayloads(t, e, values, 0) // A lookup in an older view still finds each row.
}

func TestEngineReservesTheMemoryThatItNeeds(t *testing.T) {
	options, reservedBytes := newFingerprintOptions(), int64(0)
	options.Shape.WideRunsPerTier = 0
	options.MemoryBytes, options.ReserveMemory = 1, func(neededBytes int64) int64 {
		reservedBytes = max(reservedBytes, neededBytes)
		return reservedBytes
	}
	e := openTestEngine(t, options)
	for range 6 {
		seekWithPayloads(t, e, ingestRandomRows(t, e), 0)
	}
	view := e.AcquireView()
	defer view.Release()
	for _, listed := range view.tables {
		require.NotNil(t, listed.tail.Load())
		require.NotNil(t, listed.fingerprints.Load())
	}
	metrics := e.GetMetrics()
	require.Less(t, reservedBytes, 2*int64(metrics.TailBytes+metrics.FingerprintBytes))
}

// The forged table has valid checksums and tags, and the engine has verified or written the original of each block.
func TestVerifiedBlockIsRejectedAfterAnEdit(t *testing.T) {
	options := newFingerprintOptions()
	e := openTestEngine(t, options)
	forged := writeUniformTable(t, vfs.NewMem(), "/table", 2)
	writeUniformTable(t, options.FS, "/table", 1)
	require.NoError(t, e.Ingest("/table"))
	view := e.AcquireView()
	defer view.Release()
	_, err := view.GetRow([]byte(formatKey(40)))
	require.NoError(t, err)
	overwriteFile(t, options.FS, view.tables[0].path, forged[:view.tables[0].tailOffset], 0)
	for range 2 {
		_, err = view.GetRow([]byte(formatKey(40)))
		require.ErrorIs(t, err, ErrDamaged)
	}
}
