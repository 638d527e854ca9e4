package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sort"

	"hubbard.example/ledgerkv/ledger"
)

// inferGenesis returns the parameters for reading from file on without trust.json. Unless the
// ledger was restored, they are the ledger ID of file and a chunk size that excludes no chunk.
func inferGenesis(file chunkFile) (*ledger.Genesis, error) {
	if genesis, err := file.source.findRestoredGenesis(file.name.FirstVersion); genesis != nil || err != nil {
		return genesis, err
	}
	ledgerID, err := readLedgerID(file)
	return &ledger.Genesis{LedgerID: ledgerID, ChunkSizeBytes: math.MaxUint32}, err
}

// readLedgerID returns "" for an invalid header, which scanChunk reports.
func readLedgerID(file chunkFile) (string, error) {
	handle, err := openChunk(file)
	if err != nil {
		return "", err
	}
	defer handle.closeFile()
	start, err := io.ReadAll(io.LimitReader(handle.newReader(0), int64(ledger.MaxChunkHeaderBytes)))
	if err != nil {
		return "", &CheckError{Location: file.getStartLocation(), Err: err}
	}
	_, ledgerID, _ := ledger.ParseChunkHeader(start)
	return ledgerID, nil
}

// findRestoredGenesis returns the genesis record of the last restore, or nil if the
// chunks from version from on have none. That record starts the first chunk with the
// last chunk's ledger ID. A damaged chunk can hide it; the caller's scan then fails.
func (s Source) findRestoredGenesis(from ledger.Version) (genesis *ledger.Genesis, err error) {
	var lastID string
	for file, err := range s.iterateChunksBackward(lastPossibleVersion) {
		if err != nil {
			return nil, err
		} else if lastID, _ = readLedgerID(file); lastID != "" {
			break
		}
	}
	if lastID == "" {
		return nil, nil
	}
	hasLastID := func(file chunkFile) bool {
		ledgerID, _ := readLedgerID(file)
		return ledgerID == lastID
	}
	files, err := s.listFiles(Range{From: from, To: from})
	if err == nil && len(files) > 0 && files[0].isArchived {
		files, err = s.listBoundaryChunks(func(file chunkFile) (bool, error) { return hasLastID(file), nil })
	}
	if err != nil || len(files) == 0 {
		return nil, err
	}
	first := files[sort.Search(len(files)-1, func(index int) bool { return hasLastID(files[index]) })]
	_, _ = scanChunk(first, &ledger.Genesis{LedgerID: lastID}, func(scan *chunkScan) error {
		return scan.visitRecords(context.Background(), func(record *ledger.Record, _ []byte) error {
			if record.Kind == ledger.KindGenesis && record.ID != ledger.GenesisID {
				genesis, _ = ledger.ParseGenesis(record.Payload)
			}
			return errRangeEnd
		})
	})
	return genesis, nil
}

// resolveFirstVersion returns from or, for 0, the first version that the ledger states to have.
func (s Source) resolveFirstVersion(from ledger.Version) ledger.Version {
	if from != 0 {
		return from
	}
	// The caller's own listing reports an error.
	if genesis, _ := s.findRestoredGenesis(ledger.GenesisID.Version); genesis != nil {
		return genesis.GetFirstAvailableVersion()
	}
	return 0
}

// checkVersionAvailable returns ErrHistoryUnavailable if the ledger of genesis never had version.
func checkVersionAvailable(genesis *ledger.Genesis, version ledger.Version) error {
	if first := genesis.GetFirstAvailableVersion(); version < first {
		return fmt.Errorf("%w: version %d is needed, and the restore that created ledger %s had no records before version %d", ErrHistoryUnavailable, version, genesis.LedgerID, first)
	}
	return nil
}

// checkGenesisRecord requires that frame is the record of genesis, and that header ends with the parent that genesis names.
func checkGenesisRecord(genesis *ledger.Genesis, header *ledger.ChunkHeader, frame []byte) error {
	if expected := genesis.GetRecord(); !bytes.Equal(frame, expected.AppendFrame(nil)) {
		return errors.New("first record is not the genesis record of the trust file")
	}
	link, root := genesis.Parent, header.Tree.GetRootHash()
	if genesis.GetContinuedGenesis() != nil && (header.GetPreviousID() != link.TransactionID || root.String() != link.TreeRoot) {
		return fmt.Errorf("the genesis record follows transaction %s with root %s, expected its parent's %s with root %s", header.GetPreviousID(), root, link.TransactionID, link.TreeRoot)
	}
	return nil
}
