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
	return s.appendPrunedRoots(roots)
}

func (s *Store) appendPrunedRoots(roots []byte) error {
	file, err := s.fs.OpenReadWrite(s.directory+prunedRootsSuffix, writeCategory)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt(roots, info.Size())
	}
	// A pruning syncs the directory afterwards. A peer's root may be lost with the name, and is then requested again.
	return errors.Join(err, file.Sync(), file.Close())
}

// PeerRootSource is an Archive that can ask the other members for the chunks that they have pruned.
type PeerRootSource interface {
	// HasPeerPrunedRoot reports whether HasPrunedRoot holds on another member.
	HasPeerPrunedRoot(root ledger.Hash) bool
}

// isRootOfThisLedger reports whether a member has pruned a chunk that ended with root. A rebuilt node has pruned none itself.
func (s *Store) isRootOfThisLedger(root ledger.Hash, source Archive) bool {
	if s.HasPrunedRoot(root) {
		return true
	}
	if peers, hasPeers := source.(PeerRootSource); !hasPeers || !peers.HasPeerPrunedRoot(root) {
		return false
	}
	// The copy outlasts that peer. The lock excludes the appends of a pruning, which may itself be the caller.
	if s.repairMutex.TryLock() {
		defer s.repairMutex.Unlock()
		_ = s.appendPrunedRoots(root[:])
	}
	return true
}

// HasPrunedRoot reports whether this node has pruned a chunk that ended with root, or has learned that from a peer.
func (s *Store) HasPrunedRoot(root ledger.Hash) bool {
	file, err := s.fs.Open(s.directory + prunedRootsSuffix)
	if err != nil {
		return false
	}
	defer closeReadOnly(file)
	roots, _ := io.ReadAll(file) // The bytes before a read error are still searched.
	return bytes.Contains(roots, root[:])
}
