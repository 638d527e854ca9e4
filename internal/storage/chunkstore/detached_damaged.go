package chunkstore

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

// archivedSuffix ends the name of a quarantined file whose chunk was read from the archive.
const archivedSuffix = ".archived"

// damagedFilePattern captures the name of a quarantined chunk, and the offset in it at which a cut-off suffix starts.
var damagedFilePattern = regexp.MustCompile(`^(.+\.(?:open|chunk))(?:\.from-(\d{1,10})|\.unreadable-\d+)?(\.damaged)?$`)

// DamagedFile is a quarantined file whose records the node did not restore before DeferChunksBefore.
// In the directory of the detached chunks, its name ends with quarantineSuffix, so ListDetachedChunks omits it.
type DamagedFile struct {
	// FirstVersion starts the chunk that the file belongs to.
	FirstVersion ledger.Version
	fileName     string
	offset       int
}

func (s *Store) listDamagedFiles(directorySuffix string) (files []DamagedFile, _ error) {
	fileNames, err := s.fs.List(s.directory + directorySuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(fileNames)
	for _, fileName := range fileNames {
		match := damagedFilePattern.FindStringSubmatch(fileName)
		if match == nil || (match[3] != "") != (directorySuffix == detachedSuffix) {
			continue
		}
		if name, isChunk := ledger.ParseChunkName(match[1]); isChunk {
			offset, _ := strconv.Atoi(match[2]) // A whole file has offset 0.
			files = append(files, DamagedFile{name.FirstVersion, fileName, offset})
		}
	}
	return files, err
}

// detachDamagedFiles links the quarantined files of the chunks after the last sealed one and before version end.
func (s *Store) detachDamagedFiles(end ledger.Version) error {
	return s.linkDamagedFiles(s.GetLastSealedVersion()+1, end)
}

// DetachOldDamagedFiles links the quarantined files of the chunks before the first local one.
// An earlier release deferred chunks without linking them, so they may have the last copies of their records.
func (s *Store) DetachOldDamagedFiles() error {
	return s.linkDamagedFiles(s.genesis.GetFirstAvailableVersion(), s.GetFirstLocalVersion())
}

// linkDamagedFiles links the quarantined files of the chunks from version first and before version end.
// It omits a file without an intact record, such as a torn write. An inaccessible file supplies no record, so it causes no error.
func (s *Store) linkDamagedFiles(first, end ledger.Version) error {
	files, _ := s.listDamagedFiles(quarantineSuffix)
	for _, file := range files {
		if file.FirstVersion < first || file.FirstVersion >= end {
			continue
		}
		if versions, err := s.findIntactVersions(quarantineSuffix, file); err == nil && len(versions) == 0 {
			continue
		}
		path, err := s.createSiblingPath(detachedSuffix, file.fileName+quarantineSuffix)
		if err != nil {
			return err
		}
		source := s.fs.PathJoin(s.directory+quarantineSuffix, file.fileName)
		if err := s.fs.Link(source, path); err != nil && !errors.Is(err, fs.ErrExist) {
			_ = s.fs.Rename(source, path) // The file system may have no hard links.
		}
		if err := durable.SyncDirectory(s.fs, s.directory+detachedSuffix); err != nil {
			return err
		}
	}
	return nil
}

// ListDetachedDamagedFiles returns the quarantined files that DeferChunksBefore or DetachOldDamagedFiles has detached.
func (s *Store) ListDetachedDamagedFiles() ([]DamagedFile, error) {
	return s.listDamagedFiles(detachedSuffix)
}

// RemoveDetachedDamagedFile deletes a file of ListDetachedDamagedFiles. Its original stays as evidence, under a name that no later start links.
func (s *Store) RemoveDetachedDamagedFile(file DamagedFile) error {
	original := s.fs.PathJoin(s.directory+quarantineSuffix, strings.TrimSuffix(file.fileName, quarantineSuffix))
	_ = s.fs.Rename(original, original+archivedSuffix) // A failure costs one read of the archived chunk at the next start.
	return s.fs.Remove(s.fs.PathJoin(s.directory+detachedSuffix, file.fileName))
}

type damagedFileKey struct {
	file  DamagedFile
	stamp fileStamp
}

// findIntactVersions reads a file of listDamagedFiles, or its link, once while it is unchanged.
func (s *Store) findIntactVersions(directorySuffix string, file DamagedFile) ([]VersionRange, error) {
	path := s.fs.PathJoin(s.directory+directorySuffix, file.fileName)
	key := damagedFileKey{file, s.readPathStamp(path)}
	key.file.fileName = strings.TrimSuffix(file.fileName, quarantineSuffix)
	if versions, isCached := s.intactVersions.Load(key); isCached {
		return versions.([]VersionRange), nil
	}
	source, err := s.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer closeReadOnly(source)
	content, err := io.ReadAll(source)
	if err != nil {
		return nil, err
	}
	versions := searchIntactVersions(content, file.FirstVersion-1, file.offset)
	s.intactVersions.Store(key, versions)
	return versions, nil
}

// searchIntactVersions lists the valid frames in content across any damage. Version previous ends skippedBytes before content.
func searchIntactVersions(content []byte, previous ledger.Version, skippedBytes int) (versions []VersionRange) {
	for len(content) > ledger.FrameHeaderBytes {
		// The tests of the length and the version spare nearly all checksums.
		if bodyBytes := int64(binary.LittleEndian.Uint32(content)); bodyBytes > 0 && bodyBytes <= int64(len(content)-ledger.FrameHeaderBytes) {
			id, _, err := ledger.DecodeRecordPrefix(content[ledger.FrameHeaderBytes:])
			if err == nil && id.Version > previous && id.Version-previous <= ledger.Version(1+skippedBytes/minFrameBytes) {
				if _, remainder, err := ledger.CutFrame(content); err == nil {
					versions = AppendVersionRange(versions, VersionRange{First: id.Version, Last: id.Version})
					content, previous, skippedBytes = remainder, id.Version, 0
					continue
				}
			}
		}
		content, skippedBytes = content[1:], skippedBytes+1
	}
	return versions
}

// addDamagedFiles lists the versions before holding.FirstVersion that the files of ListDetachedDamagedFiles have.
func (s *Store) addDamagedFiles(holding *Holding) error {
	files, err := s.ListDetachedDamagedFiles()
	for _, file := range files {
		if file.FirstVersion >= holding.FirstVersion {
			continue
		}
		versions, err := s.findIntactVersions(detachedSuffix, file)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			holding.PossiblyDetached = append(holding.PossiblyDetached, VersionRange{First: file.FirstVersion, Last: holding.FirstVersion - 1})
		}
		for _, intact := range versions {
			if intact.Last = min(intact.Last, holding.FirstVersion-1); intact.First <= intact.Last {
				holding.Detached = AppendVersionRange(holding.Detached, intact)
			}
		}
	}
	return err
}
