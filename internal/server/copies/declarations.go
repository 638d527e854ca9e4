package copies

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

const (
	DeclarationPath = "/held-version"
	// declarationTimeout bounds one wait for the leader, or for a peer that waits for it.
	declarationTimeout = 3 * time.Second
	// declarationInterval separates a member's comparisons of its files with its declaration.
	declarationInterval = time.Second
)

// declarations is the newest value of membership.HeldVersionsKey that this process has applied.
type declarations struct {
	// id is zero while the key is absent.
	id   ledger.TransactionID
	held membership.HeldVersions
}

func (s *Service) getDeclarations() declarations {
	if latest := s.declarations.Load(); latest != nil {
		return *latest
	}
	return declarations{}
}

// ApplyDeclarations is part of the store.SystemObserver. The declarations from before a restore describe other disks.
func (s *Service) ApplyDeclarations(items []transaction.Item) {
	for _, item := range items {
		if string(item.Key) != membership.HeldVersionsKey || item.ID.Version <= s.getDeclarations().id.Version {
			continue
		}
		held, err := membership.DecodeHeldVersions(item.Value)
		if err != nil {
			s.Logger.Error("ignoring the members' declarations", "transaction_id", item.ID, "error", err)
		} else if item.ID.Version < s.Config.Genesis.GetID().Version {
			held = nil
		}
		s.declarations.Store(&declarations{item.ID, held})
	}
}

// getFirstHeldVersion returns the declaration of member id, as far as this node has applied the log.
func (s *Service) getFirstHeldVersion(members *ledger.Membership, id ledger.NodeID) ledger.Version {
	firstAvailable := s.Config.Genesis.GetFirstAvailableVersion()
	if members == nil {
		return firstAvailable
	}
	return s.getDeclarations().held.GetFirstVersion(members, id, firstAvailable)
}

// ListFirstHeldVersions omits the learners that have copied nothing, and every member before cluster version 3.
func (s *Service) ListFirstHeldVersions(members *ledger.Membership) map[ledger.NodeID]ledger.Version {
	versions := map[ledger.NodeID]ledger.Version{}
	for _, node := range members.Nodes {
		if first := s.getFirstHeldVersion(members, node.ID); first != membership.NoHeldVersion && s.Replicas.GetClusterVersion() >= ledger.ClusterVersion3 {
			versions[node.ID] = first
		}
	}
	return versions
}

// declareFirstVersion commits first as the declaration of member id, unless isSufficient accepts the present one.
// Before cluster version 3 nobody declares, because a member of release 0.2.0 would not lower its declaration.
func (s *Service) declareFirstVersion(ctx context.Context, id ledger.NodeID, first ledger.Version, isSufficient func(declared ledger.Version) bool) error {
	ctx, cancel := context.WithTimeout(ctx, declarationTimeout)
	defer cancel()
	for s.Replicas.GetClusterVersion() >= ledger.ClusterVersion3 {
		members, err := s.Replicas.WaitForMembers(ctx)
		if err != nil {
			return err
		}
		previous := s.getDeclarations()
		if isSufficient(previous.held.GetFirstVersion(members, id, s.Config.Genesis.GetFirstAvailableVersion())) {
			break
		}
		condition := transaction.Condition{Kind: transaction.IDEquals, Key: []byte(membership.HeldVersionsKey), ID: previous.id}
		if previous.id.IsZero() {
			condition.Kind = transaction.KeyAbsent
		}
		var results [1]transaction.Result
		s.Replicas.SubmitRequests(ctx, []transaction.Request{{
			Principal: []byte(membership.HeldVersionsPrincipal), Conditions: []transaction.Condition{condition},
			Writes: []transaction.Write{{Key: condition.Key, Value: previous.held.AddDeclaration(members, id, first).Encode()}},
		}}, results[:], false)
		if code := results[0].Code; code == transaction.Committed {
			_, err = s.Replicas.WaitForMembers(ctx)
			return err
		} else if code != transaction.ConditionFailed {
			return fmt.Errorf("%w: the declaration of version %d for node %d has result code %d", cluster.ErrUnavailable, first, id, code)
		}
	}
	return nil
}

// ServeDeclaration lowers the declaration of a member that is about to copy. That member cannot do so itself: its replica
// may be closed or cut off from the leader, and its own copy of the declarations may be outdated.
func (s *Service) ServeDeclaration(writer http.ResponseWriter, request *http.Request) {
	id, idErr := strconv.ParseUint(request.URL.Query().Get("node_id"), 10, 63)
	parsed, firstErr := strconv.ParseUint(request.URL.Query().Get("first"), 10, 63)
	first := max(ledger.Version(parsed), s.Config.Genesis.GetFirstAvailableVersion())
	if err := errors.Join(idErr, firstErr); err != nil {
		http.Error(writer, "parameters node_id and first: "+err.Error(), http.StatusBadRequest)
	} else if s.Replicas.GetStatus().LeaderID == 0 {
		http.Error(writer, "this node knows no leader", http.StatusServiceUnavailable)
	} else if err := s.declareFirstVersion(request.Context(), ledger.NodeID(id), first, func(declared ledger.Version) bool { return declared <= first }); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

// requestDeclaration reports whether a peer has confirmed that this node's committed declaration is at most first.
func (s *Service) requestDeclaration(ctx context.Context, first ledger.Version) bool {
	return slices.ContainsFunc(s.Peers.ListSources(0), func(peer catchup.Peer) bool {
		client, _ := peer.(catchup.Client)
		status := s.Peers.QueryPeer(ctx, client.PeerID, fmt.Sprintf("%s?node_id=%d&first=%d", DeclarationPath, s.Config.NodeID, first), declarationTimeout)
		// A peer of release 0.2.0 lacks the route, and shows that the cluster version is below 3.
		return status == http.StatusOK || status == http.StatusNotFound
	})
}

// DeclareThroughPeer precedes a copy of the versions from first on. A voter copies even if no peer reaches
// a leader, because the cluster may need that voter to elect one. Its declaration is then pending.
func (s *Service) DeclareThroughPeer(ctx context.Context, first ledger.Version) error {
	if s.requestDeclaration(ctx, first) {
		return nil
	} else if s.Peers.IsVoter() {
		s.pendingDeclaration.lowerVersion(first)
		return nil
	}
	return fmt.Errorf("no peer has committed the declaration that this learner holds the versions from %d", first)
}

// pendingDeclaration is the lowest version that this node holds, and that no peer has yet confirmed as declared.
type pendingDeclaration struct {
	// version is 0 if nothing is pending.
	version atomic.Uint64
}

func (p *pendingDeclaration) lowerVersion(first ledger.Version) {
	next := uint64(max(first, 1))
	for {
		if previous := p.version.Load(); previous != 0 && previous <= next || p.version.CompareAndSwap(previous, next) {
			return
		}
	}
}

// commitVersion clears the pending version if request confirms it. A lower one that arrives meanwhile stays pending.
func (p *pendingDeclaration) commitVersion(request func(first ledger.Version) bool) {
	if first := p.version.Load(); first != 0 && request(ledger.Version(first)) {
		p.version.CompareAndSwap(first, 0)
	}
}

// CommitPendingDeclarations runs as long as the process, because the replica may be closed, or far behind the log, for hours.
func (s *Service) CommitPendingDeclarations(ctx context.Context) {
	for timing.SleepUntilTick(ctx, declarationInterval) {
		s.pendingDeclaration.commitVersion(func(first ledger.Version) bool { return s.requestDeclaration(ctx, first) })
	}
}

// NoteHeldFiles follows each opening of the ledger, which may be that of an old disk.
func (s *Service) NoteHeldFiles(chunks *chunkstore.Store) {
	if !chunks.IsNew() {
		s.pendingDeclaration.lowerVersion(s.FindFirstHeldVersion(chunks))
	}
}

// OpenLedger is for the work on the ledger of a closed replica.
func (s *Service) OpenLedger() (*chunkstore.Store, error) {
	chunks, err := chunkstore.Open(s.Disk.FS, s.Disk.GetPath(datadir.LedgerDirectoryName), s.Config.Genesis)
	if err == nil {
		s.NoteHeldFiles(chunks)
	}
	return chunks, err
}

// maintainDeclaration raises this node's declaration after pruning. It lowers one that
// omits a file, as after a copy that needed no catch-up, or in a cluster without peers.
func (g *Guard) maintainDeclaration(ctx context.Context) {
	chunks := g.current.Replica.GetChunks()
	// comparedVersion is the last declaration that was found to cover the detached files too.
	var comparedVersion ledger.Version
	for ok := true; ok; ok = timing.SleepUntilTick(ctx, declarationInterval) {
		declared := g.getFirstHeldVersion(g.current.GetStatus().Membership, g.Config.NodeID)
		// A deferred copy has lowered the declaration ahead of the files.
		isIncomplete, first := chunks.IsIncomplete(), chunks.GetFirstLocalVersion()
		isSufficient := func(declared ledger.Version) bool {
			return declared <= max(first, g.Config.Genesis.GetFirstAvailableVersion()) && (isIncomplete || !membership.ShouldRaise(declared, first, chunks.GetLastID().Version))
		}
		if g.Replicas.GetClusterVersion() < ledger.ClusterVersion3 || declared == comparedVersion && isSufficient(declared) {
			continue
		}
		if first = g.FindFirstHeldVersion(chunks); isSufficient(declared) {
			comparedVersion = declared
		} else if err := g.declareFirstVersion(ctx, g.Config.NodeID, first, isSufficient); err != nil {
			g.Logger.Debug("cannot declare the first held version", "error", err)
		}
	}
}

// FindFirstHeldVersion is the only source of what this node declares for its files. Files that cannot be listed may have any version.
func (s *Service) FindFirstHeldVersion(chunks *chunkstore.Store) ledger.Version {
	holding, err := chunks.VerifyHolding(chunkstore.VersionRange{}, 0, nil)
	if err != nil {
		return s.Config.Genesis.GetFirstAvailableVersion()
	}
	return getFirstFileVersion(holding, s.getAcceptedLossVersion())
}

// getFirstFileVersion includes the detached files, except those of an accepted loss, which stay permanently.
func getFirstFileVersion(holding chunkstore.Holding, acceptedLoss ledger.Version) ledger.Version {
	first := holding.FirstVersion
	for _, detached := range slices.Concat(holding.Detached, holding.PossiblyDetached) {
		if detached.Last > acceptedLoss {
			first = min(first, detached.First)
		}
	}
	return first
}

// HasDeclarations reports whether the store has the system key of the declarations.
func (s *Service) HasDeclarations() bool {
	return !s.getDeclarations().id.IsZero()
}
