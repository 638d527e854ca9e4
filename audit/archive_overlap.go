package audit

import (
	"cmp"
	"context"

	"hubbard.example/ledgerkv/ledger"
)

// checkArchivedOverlap fails if two of the archived chunks hold the same version, at or after from.
func (s Source) checkArchivedOverlap(names []ledger.ChunkName, from ledger.Version) error {
	var furthest ledger.ChunkName
	for _, name := range names {
		if name.IsSealed() && name.LastVersion < from {
			continue
		}
		if name.FirstVersion <= furthest.LastVersion {
			return newCheckError(chunkFile{source: s, name: name, isArchived: true}.getStartLocation(), "chunk overlaps %s", furthest)
		}
		furthest = name
	}
	return nil
}

// compareArchivedCopies fails if the archive holds a version of the directory in
// another chunk, or with other bytes. files is a listing of s.
func (s Source) compareArchivedCopies(ctx context.Context, files []chunkFile) error {
	for len(files) > 0 && files[0].isArchived {
		files = files[1:]
	}
	if s.Archive == nil || len(files) == 0 {
		return nil
	}
	versions := Range{From: files[0].name.FirstVersion}
	if last := files[len(files)-1]; !last.isLast {
		versions.To = last.name.LastVersion
	}
	names, _, err := s.listArchivedNames(versions)
	if err != nil {
		return err
	}
	for _, name := range names {
		archived, local := chunkFile{source: s, name: name, isArchived: true}, files[max(findChunkIndex(files, name.FirstVersion), 0)]
		switch {
		case name.FirstVersion == local.name.FirstVersion:
			err = cmp.Or(ctx.Err(), compareArchivedCopy(archived, local))
		case name.FirstVersion <= local.name.LastVersion && name.LastVersion >= local.name.FirstVersion:
			err = newCheckError(archived.getStartLocation(), "chunk overlaps %s", local.getStartLocation().File)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compareArchivedCopy requires equal bytes, except that an open chunk may be a prefix of the other.
func compareArchivedCopy(archived, local chunkFile) error {
	var handles [2]*chunkHandle
	for index, file := range []chunkFile{archived, local} {
		handle, err := openChunk(file)
		if err != nil {
			return err
		}
		defer handle.closeFile()
		handles[index] = handle
	}
	shorter, longer := handles[0], handles[1]
	if shorter.content.Size() > longer.content.Size() {
		shorter, longer = longer, shorter
	}
	offset, err := findFileDifference(shorter, longer)
	isPrefix := shorter.content.Size() < longer.content.Size()
	if offset < 0 && shorter.name.IsSealed() && (isPrefix || longer.name.IsSealed() && shorter.name != longer.name) {
		offset = shorter.content.Size()
	}
	if err != nil || offset < 0 {
		return err
	}
	return newCheckError(archived.getLocation(offset, archived.name.FirstVersion), "chunk differs from %s", local.getStartLocation().File)
}
