package node

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/deletionindex"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxIndexBytesPerSecond = 64 << 20
	indexPollInterval      = 500 * time.Millisecond
	// indexRequestTimeout bounds each wait of the deletion index for the cluster.
	indexRequestTimeout = 5 * time.Second
)

// newDeletionIndex takes the bucket of the archive, or nil.
func (n *Node) newDeletionIndex(indexed deletionindex.Replica, bucket objectstore.Bucket) (*deletionindex.Index, error) {
	directory, err := objectstore.Open(objectstore.Location{Directory: n.disk.GetPath(datadir.DeletionsDirectoryName)}, objectstore.Options{})
	if err != nil {
		return nil, err
	}
	genesis := n.config.Genesis
	options := deletionindex.Options{
		Replica: indexed, HistoryStart: genesis.GetFirstAvailableVersion(), TombstoneLimit: n.config.TombstoneLimit,
		PollInterval: indexPollInterval, Logger: n.logger, WaitForBytes: n.disk.Governor.NewLimiter(maxIndexBytesPerSecond, pacing.FollowLedger).WaitN,
		WaitForRebuildBytes: n.disk.Governor.NewLimiter(maxIndexBytesPerSecond, func(float64) float64 { return maxIndexBytesPerSecond }).WaitN,
	}
	if bucket != nil {
		options.IsShared, options.AcceptedLossVersion = true, n.config.Archive.AcceptedLossVersion
		options.WaitPath = n.disk.GetPath(datadir.DeletionsWaitFileName)
		for owner, lastVersion := genesis, ledger.Version(0); owner != nil; owner, lastVersion = owner.GetContinuedGenesis(), owner.GetID().Version-1 {
			options.Locations = append(options.Locations, deletionindex.Location{
				Bucket: bucket, Prefix: path.Join(owner.LedgerID, deletionindex.ArchiveDirectory), LastVersion: lastVersion,
			})
		}
	}
	options.Locations = append(options.Locations, deletionindex.Location{Bucket: directory})
	return deletionindex.New(options), nil
}

func (n *Node) listIndexAlarms() []string {
	if current := n.replicas.Load(); current != nil {
		return current.Deletions.ListAlarms()
	}
	return nil
}

// getExpiry returns the zero value while no replica is open.
func (n *Node) getExpiry() store.Expiry {
	if current := n.replicas.Load(); current != nil {
		return current.Replica.GetStore().GetPosition().Expiry
	}
	return store.Expiry{}
}

// indexedReplica implements deletionindex.Replica.
type indexedReplica struct {
	node    *Node
	current *instance.Instance
}

func (r indexedReplica) GetPosition() store.Position {
	return r.current.Replica.GetStore().GetPosition()
}

func (r indexedReplica) GetEntry(key []byte) (entry transaction.Entry, err error) {
	err = r.current.ReadStore(func(committed *store.Store) (err error) {
		entry, err = committed.GetEntry(key)
		return err
	})
	return entry, err
}

func (r indexedReplica) CountOldTombstones(limit uint64) (count uint64, err error) {
	if r.node.config.Genesis.GetGenesisAt(ledger.GenesisID.Version).GetClusterVersion() > ledger.ClusterVersion1 {
		return 0, nil
	}
	err = r.current.ReadStore(func(committed *store.Store) (err error) {
		count, err = committed.CountTombstones(limit)
		return err
	})
	return count, err
}

func (r indexedReplica) VisitBodies(ctx context.Context, first, last ledger.Version, visit func(body []byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, indexRequestTimeout)
	defer cancel()
	if err := r.current.WaitForVersion(ctx, last); err != nil {
		return err
	}
	return r.current.ReadChunks(func(chunks *chunkstore.Store) error {
		reader := chunks.NewRecordReader()
		defer reader.Close()
		return reader.VisitBodies(first, last, visit)
	})
}

func (r indexedReplica) WaitUntilCurrent(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, indexRequestTimeout)
	defer cancel()
	_, err := r.node.replicas.WaitUntilCurrent(ctx)
	return err
}

func (r indexedReplica) SubmitRequest(ctx context.Context, request transaction.Request) transaction.Result {
	ctx, cancel := context.WithTimeout(ctx, indexRequestTimeout)
	defer cancel()
	results := make([]transaction.Result, 1)
	r.node.replicas.SubmitRequests(ctx, []transaction.Request{request}, results, false)
	return results[0]
}

// CountPrecedingVoters counts from the end of cluster.OrderForBulkWork. A learner follows the voters with higher IDs, and is never first.
func (r indexedReplica) CountPrecedingVoters() int {
	voterIDs, ownID := r.node.peers.ListLiveVoters(), r.node.config.NodeID
	index, IsVoter := slices.BinarySearch(voterIDs, ownID)
	if !IsVoter {
		return len(voterIDs) - index + 1
	}
	return len(voterIDs) - 1 - slices.Index(cluster.OrderForBulkWork(voterIDs, r.current.GetExemptLeader()), ownID)
}

func (r indexedReplica) PrepareLocation() error {
	if r.node.archive == nil {
		return durable.CreateDirectoryIfMissing(r.node.disk.FS, r.node.disk.GetPath(datadir.DeletionsDirectoryName), 0o750)
	}
	if r.node.archive.archiver.GetStatus().RestorableVersion == 0 {
		return errors.New("the archive is not known to hold this ledger's records")
	}
	return nil
}

func (r indexedReplica) RemoveFormerLocation() error {
	if r.node.archive == nil {
		return nil
	}
	return r.node.disk.FS.RemoveAll(r.node.disk.GetPath(datadir.DeletionsDirectoryName))
}
