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
	"hubbard.example/ledgerkv/internal/replication/sitecopy"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/httpapi"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/successor"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

const (
	leadershipTransferTimeout = time.Second
	drainTimeout              = 5 * time.Second
)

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
}

// Node is a running server.
type Node struct {
	options          Options
	config           *config.Config
	logger           *slog.Logger
	fileSystem       vfs.FS
	fileMetrics      []prometheus.Collector
	commitMetrics    *commitMetrics
	governor         *pacing.Governor
	storeBytes       atomic.Uint64
	localLedgerBytes atomic.Int64
	directory        *dataDirectory
	transport        *transport.Transport
	sites            *sitecopy.Coordinator
	repairs          *repairState
	ledger           *ledgerService
	admission        *admission.Controller
	security         security
	members          *memberState
	archive          *archiveService
	backups          *backupService
	succession       *successor.Tracker
	announced        atomic.Pointer[announcedMembers]
	// rebuildBudget counts the bytes that this node reads for rebuilding peers.
	rebuildBudget *pacing.Budget
	// probes holds the rejoin probes that arrive while no replica is open.
	probes             chan peerProbe
	loggedAdmins       loggedAdminCache
	declarations       atomic.Pointer[declarations]
	pendingDeclaration pendingDeclaration
	// ledgerClock belongs to the loop of the open replica. It keeps the time for the next one.
	ledgerClock *ledgerclock.Clock
	// openThrottle ends a long store.Open at shutdown. The supervisor sets it before it opens anything.
	openThrottle pacing.Throttle

	// instance is nil while no replica is open; unavailableReason then says why.
	instance          atomic.Pointer[instance]
	unavailableReason atomic.Pointer[string]
	stopping          atomic.Bool
	// hasOpenedReplica is set once the current call of runReplica has opened the data directory.
	hasOpenedReplica atomic.Bool
}

// Run serves until ctx ends, then transfers leadership, drains and returns nil.
func Run(ctx context.Context, options Options) error {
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
	n.options, n.config, n.logger, n.fileSystem, n.repairs = options, options.Config, options.Logger, fileSystem, newRepairState()
	n.ledgerClock = ledgerclock.New(n.config.Signer.GetNodeID(), ledgerclock.RoundNumber(rand.Uint32()))
	n.fileMetrics, n.commitMetrics = fileSystem.collectors, newCommitMetrics()
	n.governor = pacing.NewGovernor(fileSystem.counters[n.getDataPath(datadir.LedgerDirectoryName)].getWrittenBytes)
	if n.admission, err = n.newAdmissionController(); err != nil {
		return nil, err
	}
	n.rebuildBudget = n.admission.GetBudgets().Workers.NewBudget(minRebuildBytesPerSecond)
	n.ledger = newLedgerService(n)
	n.probes = make(chan peerProbe, maxQueuedProbes)
	n.setUnavailableReason("starting")
	n.members = newMemberState(options)
	if n.security, err = loadSecurity(n.config, options.DataDirectory, n.logger); err != nil {
		return nil, err
	}
	if n.succession, err = successor.NewTracker(served, n.config.Directory, n.logger); err != nil {
		return nil, err
	}
	if n.directory, err = openDataDirectory(options); err != nil {
		return nil, err
	}
	trashFileSystem := trash.Start(n.fileSystem, options.DataDirectory)
	n.fileSystem = trashFileSystem
	return func() error {
		trashFileSystem.Stop()
		return n.directory.close()
	}, nil
}

func (n *Node) runOnFileSystem(ctx context.Context, options Options, base vfs.FS) (err error) {
	closeDirectory, err := n.initialize(options, base, options.Config.Genesis)
	if err != nil {
		return err
	}
	defer n.members.saves.Wait()
	defer func() { err = errors.Join(err, closeDirectory()) }()
	if !n.directory.hasJoined && slices.Contains(n.config.Genesis.GetMemberIDs(), n.config.NodeID) {
		if err := checkCreationTime(n.config.Genesis, time.Now()); err != nil {
			return err
		}
	}
	n.backups = newBackupService(n)
	if n.archive, err = newArchiveService(ctx, n); err != nil {
		return err
	}

	peerListener, clientListener, err := n.listen(ctx)
	if err != nil {
		return err
	}
	n.startTransport(peerListener)
	defer func() { err = errors.Join(err, n.transport.Close()) }()
	return n.serveUntilStopped(ctx, clientListener, peerListener.Addr())
}

func (n *Node) startTransport(listener net.Listener) {
	// An announcement can arrive before Start returns, and updatePeers uses the transport.
	n.members.updateMutex.Lock()
	defer n.members.updateMutex.Unlock()
	n.sites = n.newSiteCoordinator()
	n.transport = transport.Start(transport.Options{
		NodeID:      n.config.NodeID,
		LedgerID:    n.config.Genesis.LedgerID,
		GenesisHash: n.config.Genesis.ComputeHash(),
		MinVersion:  n.directory.identity,
		Listener:    listener,
		Identity:    n.security.identity,
		Peers:       n.members.getPeers(),
		OnRemoved:   n.handleRemoval,
		Handler:     peerHandler{n},
		Routes:      n.backups.addPeerRoutes(n.security.addPrincipalsRoute(memberBackend{n}.addRejoinRoute(n.addReadinessRoute(n.addScanStateRoute(n.addRelayRoutes(n.sites.AddRoute(n.repairs))))))),
		Logger:      n.logger,
	})
	n.members.setPeers = n.transport.SetPeers
}

func (n *Node) getServiceOptions() service.Options {
	return service.Options{
		Backend:            clientBackend{n},
		Ledger:             n.ledger,
		Members:            memberBackend{n},
		Backups:            n.backups,
		Genesis:            n.config.Genesis,
		Logger:             n.logger,
		Principals:         n.security.principals,
		GetLocalPrincipals: n.security.saved.getNewestTable,
		GetMajorityTime:    func() time.Time { return n.getReplicaStatus().Clock.MajorityTime },
		Succession:         n.succession,
		StandbySource:      n.backups,
	}
}

// serveUntilStopped runs the client port and the replica until either fails or ctx ends.
func (n *Node) serveUntilStopped(ctx context.Context, clientListener net.Listener, peerAddress net.Addr) (err error) {
	server := httpapi.NewServer(httpapi.Options{
		Service:          service.New(n.getServiceOptions()),
		Admission:        n.admission,
		Registry:         n.newMetricsRegistry(),
		Logger:           n.logger,
		GetAdvertisement: n.getAdvertisement,
		IsMemberReady:    n.isMemberReady,
		LoopbackOnly:     n.config.Insecure && clientListener.Addr().(*net.TCPAddr).IP.IsLoopback(),
	})
	serverErrors, supervisorErrors := make(chan error, 1), make(chan error, 1)
	// The replica must outlive ctx: it carries the leadership transfer and the last requests.
	replicaContext, stopReplica := context.WithCancel(context.WithoutCancel(ctx))
	defer stopReplica()
	go func() { serverErrors <- server.Serve(n.security.secureClientListener(clientListener)) }()
	defer n.security.maintainFiles(func() bool { return n.GetStatus().Ready })()
	go n.security.followPeerPrincipals(replicaContext, n.transport, n.GetStatus)
	go n.pollStandbys(replicaContext)
	go n.backups.pollCompletions(replicaContext)
	go n.commitPendingDeclarations(replicaContext)
	go func() { supervisorErrors <- (&supervisor{Node: n}).superviseReplica(replicaContext) }()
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
	if current := n.instance.Load(); current != nil {
		current.waitUntilTailIsSigned()
		if n.members.hasOtherVoter(n.config.NodeID) {
			current.resign(leadershipTransferTimeout)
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

func (n *Node) setUnavailableReason(format string, arguments ...any) {
	n.unavailableReason.Store(new(redactQuotedText(fmt.Sprintf(format, arguments...))))
}
