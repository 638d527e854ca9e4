package audit

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestReadUnverifiedRecordsVisitsEveryRange(t *testing.T) {
	l, chunks := generateSmallChunks(t)
	directory := writeChunks(t, chunks)
	for from := range l.getLastVersion() + 3 {
		for to := range l.getLastVersion() + 3 {
			var expected, actual []byte
			for _, record := range l.records {
				if version := record.ID.Version; version >= from && (to == 0 || version <= to) {
					expected = record.AppendFrame(expected)
				}
			}
			require.NoError(t, Source{Directory: directory}.ReadUnverifiedRecords(t.Context(), Range{From: from, To: to}, func(record *ledger.Record) error {
				actual = record.AppendFrame(actual)
				return nil
			}))
			require.Equal(t, expected, actual, "from %d to %d", from, to)
		}
	}
	visitErr := errors.New("visitor failed")
	require.Same(t, visitErr, Source{Directory: directory}.ReadUnverifiedRecords(t.Context(), Range{}, func(*ledger.Record) error { return visitErr }))
}

func TestReadUnverifiedRecordsRequiresOnlyChunksInRange(t *testing.T) {
	_, chunks := generateSmallChunks(t)
	missing := chunks[1].name
	directory := writeChunks(t, slices.Delete(slices.Clone(chunks), 1, 2))
	for from := ledger.Version(1); from <= missing.LastVersion+2; from++ {
		for to := from; to <= missing.LastVersion+2; to++ {
			err := Source{Directory: directory}.ReadUnverifiedRecords(t.Context(), Range{From: from, To: to}, func(record *ledger.Record) error {
				require.True(t, record.ID.Version < missing.FirstVersion || from > missing.LastVersion)
				return nil
			})
			if to < missing.FirstVersion || from > missing.LastVersion {
				require.NoError(t, err)
			} else {
				requireCheckError(t, err, missing.String())
			}
		}
	}
}

func TestReadSnapshots(t *testing.T) {
	l := generateLedger(t, 1, 60)
	var expected, actual []Snapshot
	for _, version := range []int{14, 21, 28, 35} {
		expected = append(expected, Snapshot{ID: l.records[version-1].ID, StateDigest: ledger.StateDigest(l.records[version-1].Payload)})
	}
	require.NoError(t, Source{Directory: l.writeDirectory()}.ReadSnapshots(t.Context(), Range{From: 8, To: 35}, func(snapshot Snapshot) error {
		actual = append(actual, snapshot)
		return nil
	}))
	require.Equal(t, expected, actual)
}
