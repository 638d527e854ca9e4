package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/httpapi"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/ledgerread"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/successor"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// standbyBytesPerSecond bounds what one standby node reads from its cluster. It is ten times the ledger's growth at full load.
const standbyBytesPerSecond = 128 << 20

// standbyNode serves the reads of a Node from a standby.Follower, in place of a replica. Its config.Genesis is that of the followed ledger.
type standbyNode struct {
	clientBackend
	settings *config.Standby
	acceptor standby.Acceptor
	// bucket is nil without an [archive] section.
	bucket objectstore.Bucket
	// promoted is closed once the node has decided a promotion.
	promoted     chan struct{}
	markPromoted func()
	// stepMutex admits one step of a promotion at a time.
	stepMutex sync.Mutex
	// failure is why the data directory was last closed, or nil.
	failure atomic.Pointer[error]
	// maintainer is that of the last open Follower.
	maintainer atomic.Pointer[standbyMaintainer]
	// peerFailures is the last result of monitorPeers, or nil.
	peerFailures atomic.Pointer[map[ledger.NodeID]string]
}

// runStandby follows the cluster until ctx ends or, with the result true, until the node's directories are those of a member.
func runStandby(ctx context.Context, options Options, base vfs.FS) (isPromoted bool, err error) {
	n, promoted := new(Node), make(chan struct{})
	s := &standbyNode{clientBackend: clientBackend{n}, settings: options.Config.Standby, promoted: promoted}
	s.markPromoted = sync.OnceFunc(func() { close(promoted) })
	closeDirectory, err := n.initialize(options, base, s.settings.Followed)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, closeDirectory()) }()
	if n.config.Archive != nil {
		if s.bucket, err = n.config.OpenArchive(); err != nil {
			return false, fmt.Errorf("configure the archive: %w", err)
		}
	}
	s.acceptor = n.newAcceptor(s.settings.Successor.LedgerID)
	n.succession.RecordKey(s.settings.PublicKey, s.settings.SettingsVersion)
	promotion, err := s.acceptor.ReadDecision()
	if err != nil {
		return false, err
	}
	var follower *standby.Follower
	if promotion == nil {
		if follower, err = s.serveClients(ctx); err == nil {
			promotion, err = s.acceptor.ReadDecision()
		}
	}
	if promotion == nil {
		if follower != nil {
			err = errors.Join(err, follower.Close())
		}
		return false, err
	}
	n.logger.Info("promoted", "ledger_id", promotion.Genesis.LedgerID, "last_kept_transaction_id", promotion.Genesis.Parent.TransactionID)
	if err := standby.CompletePromotion(context.WithoutCancel(ctx), s.getFollowerOptions(), promotion, follower); err != nil {
		return false, fmt.Errorf("complete the promotion: %w", err)
	}
	if err := config.ReplaceStandbyFile(n.config.Directory, promotion.Genesis); err != nil {
		return false, fmt.Errorf("the promotion must write to the configuration directory: %w", err)
	}
	return true, errors.Join(s.acceptor.DataDirectory.RemoveFiles(), os.RemoveAll(filepath.Join(n.config.Directory, successor.MarkerFileName)))
}

// serveClients returns when ctx ends or the node is promoted, with the Follower that was open then.
func (s *standbyNode) serveClients(ctx context.Context) (*standby.Follower, error) {
	member, _ := s.config.GetMember(s.config.NodeID)
	workerContext, stopWorkers := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopWorkers()
	peerListener, err := s.listenForProbes(ctx)
	if err != nil {
		s.logger.Error("cannot open the peer port, which this node needs after a promotion", "error", err)
	}
	workers.Go(func() { s.answerProbes(workerContext, peerListener) })
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", cmp.Or(s.options.ClientListenAddress, member.ClientAddress))
	if err != nil {
		return nil, fmt.Errorf("listen for clients: %w", err)
	}
	serviceOptions := s.getServiceOptions()
	serviceOptions.Backend, serviceOptions.Members, serviceOptions.Backups, serviceOptions.Promotion = s, s, s, s
	serviceOptions.GetSyncTime = func() time.Time { return s.getProgress().CurrentAt }
	server := httpapi.NewServer(httpapi.Options{
		Service: service.New(serviceOptions), Admission: s.admission, Registry: s.newMetricsRegistry(), Logger: s.logger,
		Identity:     s.security.Identity,
		LoopbackOnly: s.config.Insecure && listener.Addr().(*net.TCPAddr).IP.IsLoopback(),
	})
	serverErrors := make(chan error, 1)
	go func() { serverErrors <- server.Serve(listener) }()
	defer s.security.MaintainFiles(func() bool { return s.GetStatus().Ready })()
	s.logger.Info("listening as a standby", "client_address", listener.Addr().String(), "followed_ledger_id", s.config.Genesis.LedgerID)

	var follower *standby.Follower
	workers.Go(func() { s.monitorPeers(workerContext) })
	workers.Go(func() { s.pollStandbys(workerContext) })
	workers.Go(func() { follower = s.superviseFollower(workerContext) })
	workers.Go(func() {
		// The load decides how many processors the runtime uses. On a member, the loop reports it.
		for timing.SleepContext(workerContext, loadSampleInterval) {
			host.ObserveLoad(time.Now())
		}
	})
	isPromoted := false
	select {
	case err = <-serverErrors:
		err = fmt.Errorf("serve clients: %w", err)
	case <-s.promoted:
		isPromoted = true
	case <-ctx.Done():
	}
	s.stopping.Store(true)
	stopWorkers()
	workers.Wait()
	if isPromoted {
		drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), promotionDrainTimeout)
		defer cancel()
		_ = server.Shutdown(drainContext) // It fails only at the timeout, and has then closed the remaining connections.
		return follower, nil
	}
	return follower, errors.Join(err, s.drainClients(server))
}

// promotionDrainTimeout lets the promotion's last step send its response. No cluster accepts writes meanwhile, and a standby has none to finish.
const promotionDrainTimeout = 250 * time.Millisecond

const loadSampleInterval = 50 * time.Millisecond

// superviseFollower keeps the data directory open until ctx ends, and returns its stopped Follower, or nil.
func (s *standbyNode) superviseFollower(ctx context.Context) *standby.Follower {
	var retries timing.Backoff
	for repairs := s.newFollowerRepairs(); ctx.Err() == nil; {
		follower, err := s.openFollower(ctx, repairs)
		if err == nil {
			s.failure.Store(nil)
			if err = s.runFollower(ctx, follower); err == nil {
				return follower
			}
			err = errors.Join(err, follower.Close())
		}
		if ctx.Err() == nil {
			s.failure.Store(&err)
			s.logger.Error("the standby must reopen its data directory", "error", err)
			s.replicas.SetUnavailableReason("%v", err)
			s.handleFault(ctx, repairs, err)
			timing.SleepContext(ctx, retries.GetNextDelay(repair.MaxRetryDelay))
		}
	}
	return nil
}

// runFollower serves reads from follower until it fails or ctx ends. No read uses it afterwards.
func (s *standbyNode) runFollower(ctx context.Context, follower *standby.Follower) (err error) {
	current := instance.New(s.admission.GetLimits())
	current.Replica, current.Follower, current.Scanner = replica.NewReadOnly(s.config.Genesis, follower.GetStore(), follower.GetChunks()), follower, s.ledger.NewScanner()
	defer current.Scanner.Close()
	if current.Deletions, err = s.newDeletionIndex(standbyIndexedReplica{indexedReplica{s.Node, current}}, s.bucket); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var workers sync.WaitGroup
	if s.bucket != nil {
		follower.GetChunks().SetArchive(archive.NewWithAncestors(s.bucket, s.config.Genesis).NewReader(ctx, follower.GetVerifier))
	} else {
		// With an archive, the cluster keeps the index there.
		workers.Go(func() { current.Deletions.Maintain(ctx) })
	}
	var damage error
	s.maintainer.Store(s.newStandbyMaintainer(current))
	workers.Go(func() { s.maintainer.Load().maintainFiles(ctx) })
	workers.Go(func() { ledgerread.ExpireScans(ctx, current) })
	workers.Go(func() {
		damage = current.WaitForError(ctx)
		cancel()
	})
	s.replicas.Store(current)
	err = follower.Run(ctx)
	s.replicas.SetUnavailableReason("reopening its data directory")
	s.replicas.Store(nil)
	cancel()
	workers.Wait()
	current.EndUse()
	err = errors.Join(err, cmp.Or(damage, follower.GetStore().GetDamage()))
	if _, isChunkDamaged := errors.AsType[*chunkstore.DamageError](err); isChunkDamaged {
		err = errors.Join(err, follower.RecordTruncation())
	}
	return err
}

func (s *standbyNode) getFollowerOptions() standby.Options {
	options := standby.Options{Store: s.getStoreOptions(), NodeDirectory: s.acceptor.NodeDirectory, BaseVersion: s.settings.BaseVersion, SyncMarker: s.directory.SyncMarker, Logger: s.logger}
	options.Store.SystemObserver = func(items []transaction.Item, version ledger.Version) {
		s.security.ApplySystemItems(items, version)
		s.succession.ApplyItems(items)
	}
	httpClient, scheme := s.newNodeClient(s.config.Genesis.LedgerID)
	options.Cluster, options.Scheme = transfer.NewCluster(httpClient, s.settings.Endpoints, standbyBytesPerSecond), scheme
	if options.Cluster.LedgerID = s.config.Genesis.LedgerID; s.settings.Token != "" {
		options.Cluster.Header.Set("Authorization", "Bearer "+s.settings.Token)
	}
	// The standby's nodes start at different members.
	for range int(s.config.NodeID % ledger.NodeID(len(s.settings.Endpoints))) {
		options.Cluster.RotateEndpoints()
	}
	options.NewSibling = func(address string) *transfer.Cluster {
		httpClient, _ := s.newNodeClient(s.settings.Successor.LedgerID)
		return transfer.NewCluster(httpClient, []string{scheme + address}, 8*standbyBytesPerSecond)
	}
	if s.bucket != nil {
		options.Archive, options.RetentionBytes = archive.NewWithAncestors(s.bucket, s.config.Genesis), s.config.Archive.LocalRetentionBytes
		options.IsDiskLow = s.disk.IsLow
	}
	return options
}

// standbyIndexedReplica builds the runs of the deletion index that the cluster lists, and never takes over as its builder.
type standbyIndexedReplica struct{ indexedReplica }

func (standbyIndexedReplica) CountPrecedingVoters() int {
	return 1 << 20
}
