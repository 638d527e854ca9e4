package catchup

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// ReplacementCheck decides whether a node may give up unreadable files, which may be intact and the last
// copies. An inventory does not suffice, since a peer finds its own damage only when it reads the file.
type ReplacementCheck struct {
	NodeID ledger.NodeID
	Peers  []Peer
	// RequiredIndex is the log index after which the node's write-ahead log holds all entries.
	RequiredIndex cluster.LogIndex
}

// hasPeer reports whether verify succeeds for a peer whose store is at RequiredIndex or later.
func (c ReplacementCheck) hasPeer(ctx context.Context, verify func(Peer, Inventory) bool) bool {
	return slices.ContainsFunc(c.Peers, func(peer Peer) bool {
		probe := &session{receiver: &receiver{Options: Options{NodeID: c.NodeID}}, peer: peer}
		inventory, err := probe.getInventory(ctx)
		if err != nil {
			return false
		}
		defer probe.releaseLease(ctx)
		return inventory.GetDurableIndex() >= c.RequiredIndex && verify(peer, inventory)
	})
}

// HasChunkRecords reports whether a peer has found the chunk that starts at
// first in the archive, or has sent its verified records through its own flush point.
func (c ReplacementCheck) HasChunkRecords(ctx context.Context, first ledger.Version) bool {
	return c.hasPeer(ctx, func(peer Peer, inventory Inventory) bool {
		last := inventory.getDurableVersion()
		return last < first || isVersionArchived(ctx, peer, first) ||
			drainStream(peer.OpenChunk(ctx, first)) == nil || drainStream(peer.OpenFrames(ctx, first, last)) == nil
	})
}

// HasSnapshotFiles reports whether a peer has verified its copies of the deltas and bases in names. A peer whose inventory
// lacks one of them must verify its oldest base and all later deltas, which give each of its states.
func (c ReplacementCheck) HasSnapshotFiles(ctx context.Context, names []string) bool {
	return c.hasPeer(ctx, func(peer Peer, inventory Inventory) bool {
		files := slices.Clone(inventory.BaseFiles)
		for _, delta := range inventory.selectDeltasAfter(inventory.BaseIndex) {
			files = append(files, delta.File)
		}
		lacksName := slices.ContainsFunc(names, func(name string) bool {
			return !slices.ContainsFunc(files, func(file File) bool { return file.getTopLevelName() == name })
		})
		return !slices.ContainsFunc(files, func(file File) bool {
			isRequired := lacksName || slices.Contains(names, file.getTopLevelName())
			// The peer verifies the whole file at any offset.
			return isRequired && drainStream(peer.OpenSnapshotFile(ctx, c.NodeID, file.Name, file.SizeBytes)) != nil
		})
	})
}

// getTopLevelName returns the name of the delta, or of the base that contains f.
func (f File) getTopLevelName() string {
	name, _, _ := strings.Cut(f.Name, "/")
	return name
}

func isVersionArchived(ctx context.Context, peer Peer, version ledger.Version) bool {
	archiving, isArchiving := peer.(archivingPeer)
	if !isArchiving {
		return false
	}
	start, _, err := receiveChunkHeader(ctx, archiving.OpenLedgerStart)
	return err == nil && start.GetFirstVersion() > version
}

func drainStream(stream io.ReadCloser, err error) error {
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, stream)
	return errors.Join(err, stream.Close())
}
