package chunkstore

import (
	"bytes"
	"errors"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

// prunedRootsSuffix names the file with the tree root after each chunk that this node has pruned. It is a
// concatenation of hashes without framing: a root commits to its size, and damage can only hide roots.
const prunedRootsSuffix = ".pruned-roots-v1"

// recordPrunedRoots appends the roots of the local chunks before version next. It omits one that damage hides.
func (s *Store) recordPrunedRoots(next ledger.Version) error {
	var roots []byte
	for name, exists := s.FindSealedChunk(s.GetFirstLocalVersion()); exists && name.LastVersion < next; name, exists = s.FindSealedChunk(name.LastVersion + 1) {
		if tree, err := s.getBoundaryTree(name.LastVersion); err == nil {
			root := tree.GetRootHash()
			roots = append(roots, root[:]...)
		}
	}
	file, err := s.fs.OpenReadWrite(s.directory+prunedRootsSuffix, writeCategory)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt(roots, info.Size())
	}
	// The caller's writeStart syncs the directory.
	return errors.Join(err, file.Sync(), file.Close())
}

// hasPrunedRoot reports whether this node has pruned a chunk that ended with root.
func (s *Store) hasPrunedRoot(root ledger.Hash) bool {
	file, err := s.fs.Open(s.directory + prunedRootsSuffix)
	if err != nil {
		return false
	}
	defer closeReadOnly(file)
	roots, _ := io.ReadAll(file) // The bytes before a read error are still searched.
	return bytes.Contains(roots, root[:])
}
