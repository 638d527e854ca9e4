// Package node is the server process. It gives a replica its sockets, goroutines
// and clock, and outlives it: when the replica stops on a fault that can be
// corrected, the node repairs the data directory and opens a new replica, so every
// recovery takes the same path as a restart.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/trash"
	"hubbard.example/ledgerkv/internal/network/transport"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/backupsource"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/copies"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/server/httpapi"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/ledgerread"
	"hubbard.example/ledgerkv/internal/server/onlinerepair"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/server/scrub"
	"hubbard.example/ledgerkv/internal/server/security"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/statereview"
	"hubbard.example/ledgerkv/internal/server/successor"
	"hubbard.example/ledgerkv/internal/server/supervisor"
	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

const drainTimeout = 5 * time.Second

// Options configures a node.
type Options struct {
	Config        *config.Config
	DataDirectory string
	// RuntimeDirectory holds the sync marker file. Empty selects a directory on tmpfs.
	RuntimeDirectory string
	// The listen addresses default to the member's.
	PeerListenAddress   string
	ClientListenAddress string
	// PeerRoutes overrides the address at which a peer is dialled.
	PeerRoutes map[ledger.NodeID]string
	// BatchInterval is that of sequencer.Options.
	BatchInterval time.Duration
	Logger        *slog.Logger

	// reserveCache outlasts a promotion, like the memory limit that it raises.
	reserveCache func(neededBytes int64) int64
}

// Node is a running server.
type Node struct {
	options       Options
	config        *config.Config
	logger        *slog.Logger
	disk          *volume.Disk
	directory     *volume.Directory
	fileMetrics   []prometheus.Collector
	commitMetrics *commitMetrics
	admission     *admission.Controller
	security      security.Authority
	peers         *peerset.Set
	replicas      *instance.Holder
	health        *health.Tracker
	scrubs        *scrub.Progress
	hashes        *statereview.Service
	ledger        *ledgerread.Service
	backups       *backupsource.Service
	succession    *successor.Tracker

	// A standby has none of these.
	archive     *archiveService
	copies      *copies.Service
	supervisor  *supervisor.Supervisor
	sourceRoute onlinerepair.SourceRoute

	announced    atomic.Pointer[announcedMembers]
	loggedAdmins loggedAdminCache
	// ledgerClock belongs to the loop of the open replica. It keeps the time for the next one.
	ledgerClock *ledgerclock.Clock
	// openThrottle ends a long store.Open at shutdown. It is set before the supervisor runs.
	openThrottle pacing.Throttle
	stopping     atomic.Bool
}

// Run serves until ctx ends, then transfers leadership, drains and returns nil.
func Run(ctx context.Context, options Options) error {
	options.reserveCache = options.Config.NewCacheReserver()
	if options.Config.Standby != nil {
		isPromoted, err := runStandby(ctx, options, host.NewFileSystem())
		if err != nil || !isPromoted || ctx.Err() != nil {
			return err
		}
		if options.Config, err = config.Load(filepath.Join(options.Config.Directory, options.Config.FileName)); err != nil {
			return err
		}
	}
	return new(Node).runOnFileSystem(ctx, options, host.NewFileSystem())
}

// initialize prepares what a member and a standby node share, for serving the ledger of served. closeDirectory releases the data directory.
func (n *Node) initialize(options Options, base vfs.FS, served *ledger.Genesis) (closeDirectory func() error, err error) {
	fileSystem := newCountingFileSystem(base, options.DataDirectory)
	n.options, n.config, n.logger = options, options.Config, options.Logger
	n.disk = &volume.Disk{Path: options.DataDirectory, FS: fileSystem}
	n.ledgerClock = ledgerclock.New(n.config.Signer.GetNodeID(), ledgerclock.RoundNumber(rand.Uint32()))
	n.fileMetrics, n.commitMetrics = fileSystem.collectors, newCommitMetrics()
	n.disk.Governor = pacing.NewGovernor(fileSystem.counters[n.disk.GetPath(datadir.LedgerDirectoryName)].getWrittenBytes)
	if n.admission, err = n.newAdmissionController(); err != nil {
		return nil, err
	}
	n.peers = peerset.New(n.config, options.PeerRoutes, n.logger)
	n.health, n.scrubs = health.NewTracker(n.disk.Path, n.logger), new(scrub.Progress)
	n.replicas = &instance.Holder{Genesis: served, Health: n.health, ReportsRemoval: n.peers.ReportsRemoval.Load, MayForward: n.mayForward}
	n.replicas.SetUnavailableReason("starting")
	if n.security, err = security.Load(n.config, options.DataDirectory, n.logger); err != nil {
		return nil, err
	}
	if n.succession, err = successor.NewTracker(served, n.config.Directory, n.logger); err != nil {
		return nil, err
	}
	if n.directory, err = volume.OpenDirectory(volume.DirectoryOptions{Config: n.config, DataDirectory: n.disk.Path, RuntimeDirectory: options.RuntimeDirectory}); err != nil {
		return nil, err
	}
	trashFileSystem := trash.Start(n.disk.FS, options.DataDirectory)
	n.disk.FS = trashFileSystem
	if n.config.Standby != nil {
		// The directories and the certificate of a standby already belong to the successor. Everything else concerns the followed ledger.
		followed := *n.config
		followed.Genesis = served
		n.config = &followed
	}
	n.createSharedServices()
	return func() error {
		trashFileSystem.Stop()
		return n.directory.Close()
	}, nil
}

func (n *Node) runOnFileSystem(ctx context.Context, options Options, base vfs.FS) (err error) {
	closeDirectory, err := n.initialize(options, base, options.Config.Genesis)
	if err != nil {
		return err
	}
	defer n.peers.WaitForSaves()
	defer func() { err = errors.Join(err, closeDirectory()) }()
	if !n.directory.HasJoined && slices.Contains(n.config.Genesis.GetMemberIDs(), n.config.NodeID) {
		if err := checkCreationTime(n.config.Genesis, time.Now()); err != nil {
			return err
		}
	}
	if n.archive, err = newArchiveService(ctx, n); err != nil {
		return err
	}

	n.createMemberServices()
	peerListener, clientListener, err := n.listen(ctx)
	if err != nil {
		return err
	}
	n.startTransport(peerListener)
	defer func() { err = errors.Join(err, n.peers.Transport.Close()) }()
	return n.serveUntilStopped(ctx, clientListener, peerListener.Addr())
}

func (n *Node) startTransport(listener net.Listener) {
	n.peers.GetLedgerGrowth = func() float64 {
		_, growth := n.disk.Governor.GetRates()
		return growth
	}
	n.peers.Start(func() transport.Options { return n.getTransportOptions(listener) })
}

func (n *Node) getTransportOptions(listener net.Listener) transport.Options {
	return transport.Options{
		NodeID:      n.config.NodeID,
		LedgerID:    n.config.Genesis.LedgerID,
		GenesisHash: n.config.Genesis.ComputeHash(),
		MinVersion:  n.directory.Identity,
		Listener:    listener,
		Identity:    n.security.Identity,
		OnRemoved:   n.handleRemoval,
		Handler:     peerHandler{n},
		Routes:      n.backups.AddPeerRoutes(n.security.AddPrincipalsRoute(memberBackend{n}.addRejoinRoute(n.addReadinessRoute(n.ledger.AddScanStateRoute(n.ledger.AddRelayRoutes(n.peers.Sites.AddRoute(n.hashes.AddRoute(&n.sourceRoute)))))))),
		Logger:      n.logger,
	}
}

func (n *Node) getServiceOptions() service.Options {
	return service.Options{
		Backend:               clientBackend{n},
		Ledger:                n.ledger,
		Members:               memberBackend{n},
		Backups:               n.backups,
		Genesis:               n.config.Genesis,
		Logger:                n.logger,
		Principals:            n.security.Principals,
		GetLocalPrincipals:    n.security.GetLocalPrincipals,
		RequestPrincipalsSave: n.security.RequestPrincipalsSave,
		GetMajorityTime:       func() time.Time { return n.replicas.GetStatus().Clock.MajorityTime },
		GetRules:              n.getRules,
		Succession:            n.succession,
		StandbySource:         standbySource{n.backups, n.ledger},
	}
}

// getRules returns the applied value of ledger.RulesKey, or nil.
func (n *Node) getRules() []byte {
	if current := n.replicas.Load(); current != nil {
		return current.Replica.GetStore().GetRules()
	}
	return nil
}

// serveUntilStopped runs the client port and the replica until either fails or ctx ends.
func (n *Node) serveUntilStopped(ctx context.Context, clientListener net.Listener, peerAddress net.Addr) (err error) {
	serviceOptions := n.getServiceOptions()
	serviceOptions.Decision, serviceOptions.DecisionKey = n.newAcceptor(n.config.Genesis.LedgerID).DescribeDecision()
	server := httpapi.NewServer(httpapi.Options{
		Service:          service.New(serviceOptions),
		Admission:        n.admission,
		Registry:         n.newMetricsRegistry(),
		Logger:           n.logger,
		Identity:         n.security.Identity,
		GetAdvertisement: n.getAdvertisement,
		IsMemberReady:    n.peers.IsMemberReady,
		LoopbackOnly:     n.config.Insecure && clientListener.Addr().(*net.TCPAddr).IP.IsLoopback(),
	})
	serverErrors, supervisorErrors := make(chan error, 1), make(chan error, 1)
	// The replica must outlive ctx: it carries the leadership transfer and the last requests.
	replicaContext, stopReplica := context.WithCancel(context.WithoutCancel(ctx))
	defer stopReplica()
	go func() { serverErrors <- server.Serve(clientListener) }()
	defer n.security.MaintainFiles(func() bool { return n.GetStatus().Ready })()
	go n.security.FollowPeerPrincipals(replicaContext, n.peers.Transport, n.GetStatus)
	go n.pollStandbys(replicaContext)
	go n.backups.PollCompletions(replicaContext)
	go n.copies.CommitPendingDeclarations(replicaContext)
	n.openThrottle = func(int) error { return replicaContext.Err() }
	go func() { supervisorErrors <- n.supervisor.Run(replicaContext) }()
	n.logger.Info("listening", "client_address", clientListener.Addr().String(), "peer_address", peerAddress.String())

	select {
	case err = <-supervisorErrors:
		return errors.Join(err, n.drainClients(server))
	case err = <-serverErrors:
		err = fmt.Errorf("serve clients: %w", err)
	case <-ctx.Done():
	}
	n.logger.Info("stopping")
	n.stopping.Store(true)
	if current := n.replicas.Load(); current != nil {
		current.Backlogs.StoreAges()
		current.WaitUntilTailIsSigned()
		if n.peers.HasOtherVoter(n.config.NodeID) {
			current.Resign()
		}
	}
	err = errors.Join(err, n.drainClients(server))
	stopReplica()
	return errors.Join(err, <-supervisorErrors)
}

func (n *Node) drainClients(server *httpapi.Server) error {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if err := server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	n.logger.Warn("closing client connections that did not finish", "timeout", drainTimeout)
	return nil
}

func (n *Node) listen(ctx context.Context) (peerListener, clientListener net.Listener, err error) {
	member, _ := n.config.GetMember(n.config.NodeID)
	if n.options.PeerListenAddress != "" {
		member.PeerAddress = n.options.PeerListenAddress
	}
	if n.options.ClientListenAddress != "" {
		member.ClientAddress = n.options.ClientListenAddress
	}
	var listenConfig net.ListenConfig
	if peerListener, err = listenConfig.Listen(ctx, "tcp", member.PeerAddress); err != nil {
		return nil, nil, fmt.Errorf("listen for peers: %w", err)
	}
	if clientListener, err = listenConfig.Listen(ctx, "tcp", member.ClientAddress); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("listen for clients: %w", err), peerListener.Close())
	}
	return peerListener, clientListener, nil
}
