package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
)

// stagingArea has two directories. "downloads" survives a crash and holds whole
// and partial files, none of them trusted. "assembly" is rebuilt for each use,
// and holds links to verified files in the layout of a snapshots directory.
type stagingArea struct {
	fs            vfs.FS
	dataDirectory string
}

func newStagingArea(options store.Options) stagingArea {
	return stagingArea{fs: options.FS, dataDirectory: options.DataDirectory}
}

func (a stagingArea) getRetainedPath(name string) string {
	return a.fs.PathJoin(a.dataDirectory, datadir.SnapshotsDirectoryName, name)
}

func (a stagingArea) getAssemblyPath(name string) string {
	return a.fs.PathJoin(a.dataDirectory, datadir.CatchUpDirectoryName, "assembly", name)
}

func (a stagingArea) getDownloadPath(name string) string {
	return a.fs.PathJoin(a.dataDirectory, datadir.CatchUpDirectoryName, "downloads", name)
}

// formatDownloadName omits the base's name, so that a later base of the same
// peer reuses the tables that it shares with an interrupted one.
func formatDownloadName(file File) string {
	return fmt.Sprintf("%d-%d-%d-%s", file.peerID, file.ModifiedAt, file.SizeBytes, path.Base(file.Name))
}

func isBaseDownload(name string) bool {
	return !strings.HasSuffix(name, snapshot.DeltaSuffix)
}

func (a stagingArea) removeAll() error {
	return a.fs.RemoveAll(a.fs.PathJoin(a.dataDirectory, datadir.CatchUpDirectoryName))
}

// resetAssembly empties the assembly directory, and creates both directories durably.
func (a stagingArea) resetAssembly() error {
	err := errors.Join(a.fs.RemoveAll(a.getAssemblyPath("")), a.fs.MkdirAll(a.getAssemblyPath(""), 0o750), a.fs.MkdirAll(a.getDownloadPath(""), 0o750))
	if err != nil {
		return fmt.Errorf("create the staging directories: %w", err)
	}
	return errors.Join(durable.SyncDirectory(a.fs, a.fs.PathJoin(a.dataDirectory, datadir.CatchUpDirectoryName)), durable.SyncDirectory(a.fs, a.dataDirectory))
}

// retainDownloads removes every download but those of files.
func (a stagingArea) retainDownloads(files []File) error {
	isRetained := map[string]bool{}
	for _, file := range files {
		isRetained[formatDownloadName(file)] = true
	}
	names, err := a.fs.List(a.getDownloadPath(""))
	for _, name := range names {
		if !isRetained[name] {
			err = errors.Join(err, a.fs.Remove(a.getDownloadPath(name)))
		}
	}
	return err
}

func (a stagingArea) linkIntoAssembly(source, name string) (string, error) {
	target := a.getAssemblyPath(name)
	if err := a.fs.MkdirAll(a.fs.PathDir(target), 0o750); err != nil {
		return "", err
	}
	return target, vfs.LinkOrCopy(a.fs, source, target)
}

func (a stagingArea) linkRetainedBase(baseName string) error {
	names, err := a.fs.List(a.getRetainedPath(baseName))
	for index := 0; index < len(names) && err == nil; index++ {
		name := path.Join(baseName, names[index])
		_, err = a.linkIntoAssembly(a.getRetainedPath(name), name)
	}
	return err
}

// downloadFile returns the path of a copy of file that verify accepts. It
// resumes an earlier download, and starts again if that proves invalid, as the
// unsynced end of a file can be after a power loss.
func (s *session) downloadFile(ctx context.Context, file File, verify func(path string) error) (string, error) {
	return s.attemptDownload(ctx, file, verify, false)
}

func (s *session) attemptDownload(ctx context.Context, file File, verify func(path string) error, isRepeated bool) (string, error) {
	target := s.staging.getDownloadPath(formatDownloadName(file))
	var offset int64
	info, err := s.staging.fs.Stat(target)
	if err == nil {
		offset = info.Size()
	}
	if offset < file.SizeBytes || errors.Is(err, fs.ErrNotExist) {
		s.verifiedPaths.Delete(target)
		if err := s.appendToDownload(ctx, file, target, offset, isRepeated); err != nil {
			return "", fmt.Errorf("copy %s from offset %d: %w", file.Name, offset, err)
		}
	}
	if _, isVerified := s.verifiedPaths.Load(target); isVerified {
		return target, nil
	}
	if err = verify(target); err == nil {
		s.verifiedPaths.Store(target, true)
		s.stagedBytes.Add(file.SizeBytes)
	}
	if !isInvalidFile(err) {
		return target, err
	}
	if err := s.staging.fs.Remove(target); err != nil {
		return "", err
	}
	if _, wasInvalid := s.invalidPaths.Swap(target, true); wasInvalid {
		s.hasInvalidSource.Store(true)
	}
	if _, isStreaming := s.peer.(streamingPeer); !isRepeated && (offset > 0 || isStreaming) {
		return s.attemptDownload(ctx, file, verify, true)
	}
	s.meter.resetDuration()
	return "", newPeerError("received an invalid %s: %v", file.Name, err)
}

func (s *session) appendToDownload(ctx context.Context, file File, target string, offset int64, isRepeated bool) (err error) {
	s.downloadSlots <- struct{}{}
	defer func() { <-s.downloadSlots }()
	stream, err := s.meter.openStream(true, func() (io.ReadCloser, error) { return s.openFile(ctx, file.Name, offset, isRepeated) })
	if err != nil {
		return newPeerError("%v", err)
	}
	defer stream.Close()
	s.noteLeaseRenewal()
	output, err := s.staging.fs.OpenReadWrite(target, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, output.Close()) }()

	source := peerStream{stream, s.newTransferThrottle(ctx)}
	buffer := make([]byte, min(transferBytes, file.SizeBytes-offset))
	for startOffset := offset; offset < file.SizeBytes; {
		// A part of a block is kept too, since a link may fail before it has carried a whole one.
		count, readErr := io.ReadFull(source, buffer[:min(transferBytes, file.SizeBytes-offset)])
		if count > 0 {
			if _, err := output.WriteAt(buffer[:count], offset); err != nil {
				return err
			}
		}
		if offset += int64(count); readErr != nil {
			if offset > startOffset {
				s.meter.interruptionCount.Add(1)
			}
			return attributeInvalidData(readErr, io.EOF, io.ErrUnexpectedEOF)
		}
		// Early writeback keeps the final fsync from delaying other writers of the disk.
		if err := host.StartWriteback(output, offset); err != nil {
			return s.staging.discardUnsyncedFile(target, err)
		}
	}
	if err := output.Sync(); err != nil {
		return s.staging.discardUnsyncedFile(target, err)
	}
	return durable.SyncDirectory(s.staging.fs, s.staging.getDownloadPath(""))
}

// discardUnsyncedFile removes a file whose sync failed with cause. Its pages may
// remain readable and clean, so it would pass verification without being on disk.
func (a stagingArea) discardUnsyncedFile(path string, cause error) error {
	return errors.Join(cause, a.fs.Remove(path))
}
