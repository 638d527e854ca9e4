package audit

import (
	"context"
	"errors"
	"math"

	"hubbard.example/ledgerkv/ledger"
)

// lastPossibleVersion follows every record of a ledger.
const lastPossibleVersion ledger.Version = math.MaxUint64

// errRangeEnd stops a scan at the last requested version.
var errRangeEnd = errors.New("end of the version range")

// Range selects the versions From through To. Zero is the ledger's start or end.
type Range struct {
	From ledger.Version
	To   ledger.Version
}

func (r Range) containsVersion(version ledger.Version) bool {
	return version >= r.From && (r.To == 0 || version <= r.To)
}

// ReadRecords calls visit with each signed record in versions, of every kind, in order.
// versions.To may exceed the last version. The record and its byte slices are
// valid only during the call.
//
// An error of visit ends the iteration and is returned unchanged. An incomplete
// frame at the end of the last open chunk is ignored.
func (s Source) ReadRecords(ctx context.Context, versions Range, visit func(*ledger.Record) error) error {
	_, err := s.readSignedRecords(ctx, recordSelector{versions: versions}, func(record *ledger.Record, _ Location) error { return visit(record) })
	return err
}

// ReadUnverifiedRecords is ReadRecords without any check of signatures, so it also
// visits the unsigned tail. It detects damage, but not forgery.
func (s Source) ReadUnverifiedRecords(ctx context.Context, versions Range, visit func(*ledger.Record) error) error {
	return readRange(ctx, s, versions, func(record *ledger.Record, _ Location) error {
		return visit(record)
	})
}

func readRange(ctx context.Context, source Source, versions Range, visit func(*ledger.Record, Location) error) error {
	files, genesis, err := listChunksWithoutTrust(source, versions)
	if err != nil {
		return err
	}
	return readListedRange(ctx, files, genesis, versions, visit)
}

func readListedRange(ctx context.Context, files []chunkFile, genesis *ledger.Genesis, versions Range, visit func(*ledger.Record, Location) error) error {
	var sequence sequenceChecker
	for _, file := range files {
		scan, err := scanChunk(file, genesis, func(scan *chunkScan) error {
			return scan.visitRecords(ctx, func(record *ledger.Record, _ []byte) error {
				// No record is visited before its chunk is known to continue the previous one.
				if sequence.previous != scan {
					if err := sequence.addChunk(scan); err != nil {
						return err
					}
				}
				if versions.containsVersion(record.ID.Version) {
					if err := visit(record, scan.frameLocation); err != nil {
						return err
					}
				}
				if record.ID.Version == versions.To {
					return errRangeEnd
				}
				return nil
			})
		})
		if errors.Is(err, errRangeEnd) {
			return nil
		}
		if err == nil && sequence.previous != scan {
			err = sequence.addChunk(scan)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func listChunksWithoutTrust(source Source, versions Range) ([]chunkFile, *ledger.Genesis, error) {
	files, err := listChunks(source, versions.From, versions.To)
	if err != nil {
		return nil, nil, err
	}
	genesis, err := inferGenesis(files[0])
	return files, genesis, err
}
