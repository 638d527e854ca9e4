package statehash

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/ledger"
)

func runConcurrently(count int, run func(int) error) error {
	var tasks errgroup.Group
	for index := range count {
		tasks.Go(func() error { return run(index) })
	}
	return tasks.Wait()
}

func newPart(rows ...Row) Part {
	return func(addRow func(Row) error) (err error) {
		for _, row := range rows {
			err = errors.Join(err, addRow(row))
		}
		return err
	}
}

// The CRC of an empty key is 0, so the last row starts a segment.
var testRows = []Row{{KindTerm, []byte("b"), []byte("12")}, {KindKey, []byte("a"), nil}, {KindPosition, nil, []byte("p")}}

func TestHashFollowsTheSpecification(t *testing.T) {
	first, second := sha256.Sum256([]byte("\x03\x01b\x0212\x04\x01a\x00")), sha256.Sum256([]byte("\x05\x00\x01p"))
	expected := ledger.Hash(sha256.Sum256(slices.Concat([]byte("ledgerkv state v1\n"), first[:], second[:])))
	for _, parts := range [][]Part{{newPart(testRows...)}, {newPart(testRows[:2]...), newPart(), newPart(testRows[2])}} {
		actual, err := HashRows(runConcurrently, parts...)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestNoPartCountsAsAddedAfterAFailedOne(t *testing.T) {
	errRead := errors.New("read failed")
	var addedIndexes []int
	err := NewHasher().AddParts(runConcurrently, func(index int) { addedIndexes = append(addedIndexes, index) },
		newPart(testRows[:2]...), func(func(Row) error) error { return errRead }, newPart(testRows[2]))
	require.ErrorIs(t, err, errRead)
	require.Equal(t, []int{0}, addedIndexes)
}

func TestPartWithManySegmentsHasTheSequentialHash(t *testing.T) {
	// A key that ends with the complement of its prefix's CRC has the CRC of four bytes 0xff. XOR with suffixMask selects another constant.
	var suffixMask uint32
	for !StartsSegment(binary.LittleEndian.AppendUint32(nil, ^suffixMask)) {
		suffixMask++
	}
	var rows []Row
	for index := range uint32(maxWaitingBytes/sha256.Size + 100) {
		key := binary.BigEndian.AppendUint32(nil, index)
		key = binary.LittleEndian.AppendUint32(key, ^crc32.Checksum(key, crcTable)^suffixMask)
		require.True(t, StartsSegment(key))
		rows = append(rows, Row{Kind: KindKey, Key: key})
	}
	expected, err := HashRows(runConcurrently, newPart(rows...))
	require.NoError(t, err)
	actual, err := HashRows(runConcurrently, newPart(rows[:10]...), newPart(rows[10:]...))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestInvalidOrderIsRefused(t *testing.T) {
	for _, parts := range [][]Part{{newPart(testRows[1], testRows[0]), newPart(testRows[2])}, {newPart(testRows[0], testRows[0])}, {newPart(testRows[0]), newPart(testRows[1])}} {
		_, err := HashRows(runConcurrently, parts...)
		require.ErrorIs(t, err, ErrRowOrder)
	}
}
