package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"hubbard.example/ledgerkv/internal/base/pipeline"
	"hubbard.example/ledgerkv/ledger"
)

const compareBufferBytes = 256 << 10

// Replica is the extent of one compared directory.
type Replica struct {
	Directory   string         `json:"directory"`
	LastVersion ledger.Version `json:"last_version"`
}

// CompareResult describes directories that agree.
type CompareResult struct {
	// Replicas is in the order of the arguments.
	Replicas []Replica `json:"replicas"`
	// CommonVersion is the last version that every directory holds.
	CommonVersion ledger.Version `json:"common_version"`
}

// replicaChunk is one directory's copy of a chunk.
type replicaChunk struct {
	replicaIndex int
	file         chunkFile
	scan         *chunkScan
}

// Compare checks that the bytes of each source are a prefix of the longest
// one's. The first difference or damage is returned as a *CheckError. It starts
// at the chunk that holds version from, whose header covers all earlier records.
// It checks no signature.
func Compare(ctx context.Context, sources []Source, from ledger.Version) (*CompareResult, error) {
	return CompareRange(ctx, sources, Range{From: from})
}

// CompareRange is Compare for the chunks that hold versions. Every source must reach versions.To.
func CompareRange(ctx context.Context, sources []Source, versions Range) (*CompareResult, error) {
	if len(sources) < 2 {
		return nil, fmt.Errorf("compare ledgers: directory count is %d, expected at least 2", len(sources))
	}
	from := sources[0].resolveFirstVersion(versions.From)
	result := &CompareResult{Replicas: make([]Replica, len(sources))}
	geneses := make([]*ledger.Genesis, len(sources))
	firstFiles := make([]chunkFile, len(sources))
	copiesByFirstVersion := make(map[ledger.Version][]replicaChunk)
	for index, source := range sources {
		files, genesis, err := listChunksWithoutTrust(source, Range{From: from, To: versions.To})
		if err != nil {
			return nil, err
		}
		firstFiles[index] = files[0]
		result.Replicas[index].Directory, geneses[index] = source.String(), genesis
		for _, file := range files {
			first := file.name.FirstVersion
			copiesByFirstVersion[first] = append(copiesByFirstVersion[first], replicaChunk{replicaIndex: index, file: file})
		}
	}

	sequences := make([]sequenceChecker, len(sources))
	err := pipeline.Run(ctx, pipeline.SubmitAll(slices.Sorted(maps.Keys(copiesByFirstVersion))),
		func(ctx context.Context, first ledger.Version) ([]replicaChunk, error) {
			copies := copiesByFirstVersion[first]
			for index := range copies {
				handle, err := openChunk(copies[index].file)
				if err != nil {
					return nil, err
				}
				defer handle.closeFile()
				copies[index].scan = &chunkScan{handle: handle, genesis: geneses[copies[index].replicaIndex]}
			}
			return copies, compareCopies(ctx, copies)
		},
		func(copies []replicaChunk) error {
			defer clear(copies) // Releases the scans, so that memory does not grow with the ledger.
			for _, chunk := range copies {
				if err := sequences[chunk.replicaIndex].addChunk(chunk.scan); err != nil {
					return err
				}
				result.Replicas[chunk.replicaIndex].LastVersion = chunk.scan.getLastVersion()
			}
			return nil
		})
	if err != nil {
		return nil, err
	}
	shortest := slices.MinFunc(result.Replicas, func(left, right Replica) int { return cmp.Compare(left.LastVersion, right.LastVersion) })
	result.CommonVersion = shortest.LastVersion
	// Without a common chunk, nothing was compared.
	if result.CommonVersion < from {
		return nil, fmt.Errorf("cannot compare from version %d: %q ends at version %d", from, shortest.Directory, shortest.LastVersion)
	}
	if result.CommonVersion < versions.To {
		return nil, fmt.Errorf("cannot compare through version %d: %q ends at version %d", versions.To, shortest.Directory, shortest.LastVersion)
	}
	// Boundaries are a function of the records, so different boundaries prove different records.
	for _, file := range firstFiles {
		if expected := firstFiles[0]; file.name.FirstVersion != expected.name.FirstVersion {
			return nil, newCheckError(file.getStartLocation(), "differs from %q in or before version %d: the chunks that hold it start at different versions", expected.getStartLocation().File, from)
		}
	}
	return result, nil
}

// compareCopies compares each copy of a chunk with the longest, and completes their scans.
func compareCopies(ctx context.Context, copies []replicaChunk) error {
	reference := slices.MaxFunc(copies, func(left, right replicaChunk) int {
		return cmp.Compare(left.scan.handle.content.Size(), right.scan.handle.content.Size())
	}).scan
	// The failure with the lowest offset belongs to the first differing version.
	var first *CheckError
	retainFirstFailure := func(err error) error {
		failure, isCheckError := errors.AsType[*CheckError](err)
		if !isCheckError {
			return err
		}
		if first == nil || failure.Offset < first.Offset {
			first = failure
		}
		return nil
	}
	if err := retainFirstFailure(reference.skipFrames(ctx)); err != nil {
		return err
	}
	for _, chunk := range copies {
		if chunk.scan != reference {
			if err := retainFirstFailure(compareWithReference(ctx, chunk.scan, reference)); err != nil {
				return err
			}
		}
	}
	if first != nil {
		return first
	}
	return nil
}

func compareWithReference(ctx context.Context, scan, reference *chunkScan) error {
	handle := scan.handle
	if handle.isArchived && handle.getStartLocation() == reference.handle.getStartLocation() {
		scan.builder = reference.builder // Both sources supply the same object.
		return nil
	}
	offset, err := findFileDifference(handle, reference.handle)
	if err != nil {
		return err
	}
	if offset < 0 && handle.name.IsSealed() && handle.name == reference.handle.name && handle.content.Size() == reference.handle.content.Size() {
		scan.builder = reference.builder // Equal files have equal scans.
		return nil
	}

	version := handle.name.FirstVersion
	scanErr := scan.visitFrames(ctx, func([]byte) error {
		if scan.frameLocation.Offset <= offset {
			version = scan.frameLocation.Version
		}
		return nil
	})
	referencePath := reference.handle.getStartLocation().File
	failure, isDamaged := errors.AsType[*CheckError](scanErr)
	switch {
	case offset >= 0 && isDamaged && failure.Offset <= offset:
		return newCheckError(handle.getLocation(offset, failure.Version), "differs from %q: %w", referencePath, failure.Err)
	case offset >= 0:
		return newCheckError(handle.getLocation(offset, version), "differs from %q", referencePath)
	case scanErr == nil && !handle.isLast && scan.getLastVersion() < reference.getLastVersion():
		return newCheckError(scan.frameLocation, "chunk ends here, and %q continues to version %d", referencePath, reference.getLastVersion())
	}
	return scanErr
}

// findFileDifference returns the first offset at which shorter differs from longer, or -1.
func findFileDifference(shorter, longer *chunkHandle) (int64, error) {
	sizeBytes := shorter.content.Size()
	handles := [2]*chunkHandle{shorter, longer}
	buffers := [2][]byte{make([]byte, min(sizeBytes, compareBufferBytes)), make([]byte, min(sizeBytes, compareBufferBytes))}
	for offset := int64(0); offset < sizeBytes; offset += compareBufferBytes {
		for index, handle := range handles {
			buffers[index] = buffers[index][:min(sizeBytes-offset, compareBufferBytes)]
			if _, err := io.ReadFull(handle.newReader(offset), buffers[index]); err != nil {
				return 0, &CheckError{Location: handle.getLocation(offset, handle.name.FirstVersion), Err: err}
			}
		}
		if difference := findDifference(buffers[0], buffers[1]); difference >= 0 {
			return offset + int64(difference), nil
		}
	}
	return -1, nil
}
