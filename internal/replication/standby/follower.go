// Package standby keeps a copy of a cluster's ledger and store in another place, and turns it into a member of the successor.
// It reads the cluster's client port or its archive. It has no vote, and no commit waits for it.
//
// Invariants:
//  1. A transaction reaches the store and the chunks only after a majority's checkpoint covers it.
//  2. Each record is one entry of the store. Its state, log index and flush points are therefore functions of the
//     base snapshot and the records, whatever pages and restarts it saw, and equal on all nodes with that base.
//  3. The chunks are synced before each flush of the store, so a restart replays only local files.
package standby

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/statewriter"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

const (
	positionPath = "/v1/backup/position"
	// roundInterval separates the starts of two reads of the cluster. With the 500 ms between checkpoints, it decides the lag.
	roundInterval = 100 * time.Millisecond
	// positionTimeout is the silence after which the next node of the cluster is asked.
	positionTimeout = 2 * time.Second
	// archiveInterval separates two reads of the archive, which gains an increment every one or two seconds.
	archiveInterval = time.Second
	// After a read of the archive that fails without a record, the cluster has this multiple of its duration.
	archiveBackoffFactor = 4
	// A round reads at most maxRoundVersions from the cluster. A node that is further behind tries the archive first, which spares the cluster.
	maxRoundVersions = 500_000
	// syncInterval bounds the records that a power loss takes from the chunks.
	syncInterval = time.Second
	// maxUnsignedBytes wait for a checkpoint, which a cluster records twice a second.
	maxUnsignedBytes = 1 << 30
)

// errLocal marks a failure of this node's own files, after which it must reopen them.
var errLocal = errors.New("apply the records")

// Options configures a Follower.
type Options struct {
	// Store names the data directory and the genesis of the followed ledger.
	Store store.Options
	// Cluster reads the followed ledger. The members' addresses are added to its endpoints, with the prefix Scheme.
	Cluster *transfer.Cluster
	Scheme  string
	// NodeDirectory holds config.toml, beside which the node keeps those addresses for a start with an empty data directory.
	NodeDirectory Directory
	// NewSibling returns the source of the records of another node of this standby.
	NewSibling func(address string) *transfer.Cluster
	// Archive is that of the cluster, or nil. Without one, no chunk is pruned.
	Archive        *archive.Archive
	RetentionBytes int64
	// IsDiskLow, unless nil, suspends the retention while it returns true.
	IsDiskLow func() bool
	// BaseVersion names the archived snapshot from which an empty data directory starts. With 0 it replays every record.
	BaseVersion ledger.Version
	// SyncMarker is that of the member which the node would become. It outlasts a restart, but neither a reboot nor a new installation.
	SyncMarker *rejoin.SyncMarker
	Logger     *slog.Logger
}

// Follower is an open data directory of a standby node. Its methods are safe for concurrent use, apart from Close.
type Follower struct {
	options     Options
	genesis     *ledger.Genesis
	files       Directory
	baseVersion ledger.Version
	progress    progressTracker
	// sharedVersion ends the chunks that the archive is known to hold.
	sharedVersion atomic.Uint64
	// lastSource is a copy of options.Cluster as of the last round that read it, for the requests outside the rounds.
	lastSource atomic.Pointer[transfer.Cluster]

	// isHeld stops the rounds for a promotion, and cancelRound the one in progress.
	isHeld      atomic.Bool
	cancelRound atomic.Pointer[context.CancelFunc]

	// turn is held by a round or a step of a promotion. It guards the fields below, apart from the two stores of writer.
	turn     sync.Mutex
	writer   statewriter.Writer
	records  *transfer.Authenticator
	unsigned unsignedWrites
	// claims holds the cluster's positions that the store has not reached, oldest first.
	claims                 []positionClaim
	archiveDueAt, syncedAt time.Time
	failure                error
	// failedRoundCount counts the rounds since the last that read the cluster. Each asks another endpoint.
	failedRoundCount int
	selector         memberSelector
	// refusalSource is nil, or starts with the member that answered the last planned StepInspect.
	refusalSource *transfer.Cluster
	// savedEndpoints is the content of endpointsFileName.
	savedEndpoints endpointsFile
	// lastArchivedVersion is the last record that came from the archive. Whoever can write there may have altered an unsigned one.
	lastArchivedVersion ledger.Version
}

// positionClaim says that no write had committed after Position at requestedAt.
type positionClaim struct {
	succession.Position
	requestedAt time.Time
}

// GetStore returns the store, which any goroutine may read until Close.
func (f *Follower) GetStore() *store.Store {
	return f.writer.Store
}

// GetChunks returns the ledger, which any goroutine may read until Close.
func (f *Follower) GetChunks() *chunkstore.Store {
	return f.writer.Chunks
}

// Close follows the end of Run, and of every read.
func (f *Follower) Close() error {
	f.writer.Store.AbortStalledFlushes()
	return f.writer.Close()
}

// Run follows the cluster until ctx ends, or until this node's files fail. It outlasts every failure of a source.
func (f *Follower) Run(ctx context.Context) error {
	defer f.progress.stopWaits()
	defer f.options.Cluster.HTTPClient.CloseIdleConnections()
	group, ctx := errgroup.WithContext(ctx)
	if f.options.Archive != nil {
		group.Go(func() error { return f.maintainChunks(ctx, f.writer.Store.GetLastPrunableVersion) })
	}
	group.Go(func() error {
		for startTime := (time.Time{}); timing.SleepContext(ctx, roundInterval-time.Since(startTime)); {
			startTime = time.Now()
			if err := f.runRound(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (f *Follower) runRound(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f.cancelRound.Store(&cancel)
	f.turn.Lock()
	defer f.turn.Unlock()
	if f.failure != nil || f.isHeld.Load() {
		return f.failure
	}
	err := f.readCluster(ctx)
	if f.selector.finishRound(err, len(f.options.Cluster.Endpoints)) {
		f.options.Cluster.SelectNextNode()
	}
	if err == nil {
		f.failedRoundCount = 0
		f.lastSource.Store(f.options.Cluster.CloneSource())
	} else if ctx.Err() == nil && f.failure == nil {
		f.options.Cluster.SelectNextNode()
		// An archive that hangs must not keep the node from a member that serves.
		if f.failedRoundCount++; f.failedRoundCount >= len(f.options.Cluster.Endpoints) {
			if archiveErr := f.readArchiveIfDue(ctx); archiveErr != nil {
				err = fmt.Errorf("%w; the archive: %w", err, archiveErr)
			}
		}
	}
	if ctx.Err() == nil && f.progress.setFailure(err) {
		f.options.Logger.Warn("cannot follow the cluster", "error", err)
	}
	if f.failure == nil {
		f.failure = f.saveUnsignedWrites()
	}
	if f.failure == nil && (f.writer.Chunks.NeedsSync() || time.Since(f.syncedAt) >= syncInterval) {
		f.failure, f.syncedAt = f.writer.Chunks.Sync(), time.Now()
	}
	return f.failure
}

// readCluster applies what the cluster has committed and signed by now.
func (f *Follower) readCluster(ctx context.Context) error {
	claim, err := readPosition(ctx, f.options.Cluster)
	if f.selector.waitDuration = time.Since(claim.requestedAt); err != nil {
		return err
	}
	if claim.LastID.Version > f.records.GetLastVersion()+maxRoundVersions {
		if err := f.readArchiveIfDue(ctx); f.failure != nil {
			return err
		}
	}
	last := min(claim.LastID.Version, f.records.GetLastVersion()+maxRoundVersions)
	if err := f.readMember(func(first ledger.Version) iter.Seq2[[][]byte, error] {
		return f.selector.iteratePages(ctx, f.options.Cluster, first, last)
	}); err != nil {
		return err
	}
	if last == claim.LastID.Version && !claim.IsFenced {
		// Of two claims at one version, the later says more.
		f.claims = append(slices.DeleteFunc(f.claims, func(earlier positionClaim) bool { return earlier.LastID.Version >= last }), claim)
	}
	return f.confirmClaims()
}

func readPosition(ctx context.Context, source *transfer.Cluster) (positionClaim, error) {
	ctx, cancel := context.WithTimeout(ctx, positionTimeout)
	defer cancel()
	claim := positionClaim{requestedAt: time.Now()}
	content, err := source.ReadPage(ctx, positionPath)
	if err == nil {
		err = json.Unmarshal(content, &claim.Position)
	}
	return claim, err
}

// confirmClaims advances the time as of which the store is current.
func (f *Follower) confirmClaims() error {
	appliedVersion := f.writer.Store.GetPosition().LastID.Version
	reachedCount := 0
	for reachedCount < len(f.claims) && f.claims[reachedCount].LastID.Version <= appliedVersion {
		reachedCount++
	}
	if reachedCount == 0 {
		return nil
	}
	claim := f.claims[reachedCount-1]
	f.claims = f.claims[reachedCount:]
	if root, err := f.writer.Chunks.GetRootHash(claim.LastID.Version); err != nil {
		return err
	} else if root.String() != claim.Root {
		return fmt.Errorf("%w: the cluster has root %.64q at %s, and this node %s", transfer.ErrNotAuthentic, claim.Root, claim.LastID, root)
	}
	// A cluster that serves without a fence knows of no successor.
	if _, err := f.options.SyncMarker.RecordUnclaimed(); err != nil {
		return err
	}
	f.progress.recordCurrent(claim.requestedAt)
	return f.clearTruncation()
}

// readMember adds the pages of records from a node that TLS has authenticated.
func (f *Follower) readMember(iteratePages func(first ledger.Version) iter.Seq2[[][]byte, error]) error {
	if f.lastArchivedVersion > f.records.Tree.GetSize() {
		if f.failure = f.resetAuthenticator(f.records.Tree); f.failure != nil {
			return f.failure
		}
	}
	for frames, err := range iteratePages(f.records.GetLastVersion() + 1) {
		for index := 0; index < len(frames) && err == nil; index++ {
			err = f.addFrame(frames[index])
		}
		if err != nil {
			return err
		}
	}
	// No checkpoint ever covers the last checkpoint record of an idle ledger, although reads name its ID.
	return f.finishFrames(f.records.ReleaseVerifiedRecords())
}

func (f *Follower) readArchiveIfDue(ctx context.Context) error {
	startTime, startVersion := time.Now(), f.records.GetLastVersion()
	if f.options.Archive == nil || startTime.Before(f.archiveDueAt) {
		return nil
	}
	err := f.readArchive(ctx)
	f.archiveDueAt = time.Now().Add(archiveInterval)
	if err != nil && ctx.Err() == nil && f.records.GetLastVersion() <= startVersion {
		f.archiveDueAt = f.archiveDueAt.Add(archiveBackoffFactor * time.Since(startTime))
	}
	return err
}

// readArchive adds every later record of the archive.
func (f *Follower) readArchive(ctx context.Context) error {
	header, err := f.writer.Chunks.ReadChunkHeader(f.writer.Chunks.GetLastID().Version)
	if err != nil {
		return err
	}
	return transfer.VisitArchivedFrames(ctx, f.options.Archive, header.GetFirstVersion(), f.records.GetLastVersion()+1, func(frame []byte) error {
		f.lastArchivedVersion = f.records.GetLastVersion() + 1
		return f.addFrame(frame)
	})
}

// addFrame takes the next frame of any source.
func (f *Follower) addFrame(frame []byte) error {
	signedVersion := f.records.SignedVersion
	err := f.records.AddFrame(frame)
	if err == nil && f.records.GetUnsignedBytes() > maxUnsignedBytes {
		err = fmt.Errorf("%w: no checkpoint covers the %d bytes after version %d", transfer.ErrNotAuthentic, f.records.GetUnsignedBytes(), f.records.Tree.GetSize())
	}
	if err == nil && f.records.SignedVersion == signedVersion {
		return nil
	}
	return f.finishFrames(err)
}

// finishFrames publishes what was applied. err is that of the Authenticator, whose unsigned frames it puts in doubt.
func (f *Follower) finishFrames(err error) error {
	if errors.Is(err, errLocal) {
		f.failure = err
		return err
	}
	if err != nil {
		f.failure = f.resetAuthenticator(f.records.Tree)
	}
	if f.failure == nil {
		f.failure = f.publishProgress()
	}
	return errors.Join(err, f.failure)
}

// applyFrame is the visitor of the Authenticator.
func (f *Follower) applyFrame(frame []byte) error {
	if err := errors.Join(f.writer.AddFrame(frame), f.writer.ApplyPending()); err != nil {
		return fmt.Errorf("%w: %w", errLocal, err)
	}
	return nil
}

// resetAuthenticator continues after the last applied record, which ends tree.
func (f *Follower) resetAuthenticator(tree ledger.Tree) error {
	position := f.writer.Store.GetPosition()
	if position.LastID.Version < f.genesis.GetID().Version {
		// The genesis holds the members of the ancestors.
		position.Chain, position.PendingMembership = nil, nil
	}
	verifier, err := ledger.NewVerifier(f.genesis, position.Chain...)
	if err == nil && position.PendingMembership != nil {
		verifier, err = verifier.AddMembershipRecord(position.PendingMembership)
	}
	if err != nil {
		return fmt.Errorf("%w: membership records through version %d: %w", store.ErrDamaged, position.LastID.Version, err)
	}
	f.lastArchivedVersion, f.unsigned.scannedVersion = 0, 0
	f.records = &transfer.Authenticator{Verifier: verifier, FollowsMembership: true, MaxUnsignedBytes: math.MaxInt, Visit: f.applyFrame, Tree: tree}
	return nil
}

func (f *Follower) publishProgress() error {
	if err := f.writer.Chunks.WriteBuffered(); err != nil {
		return err
	}
	members := f.records.Verifier.GetMembership()
	if previous := f.progress.getProgress().Membership; members.Version > ledger.GenesisID.Version && (previous == nil || previous.Version != members.Version) {
		f.addMemberEndpoints(members)
	}
	f.progress.recordPosition(f.genesis, f.writer.Store.GetPosition(), f.records)
	return nil
}

// endpointsFile holds the client endpoints of the newest membership that the node has seen.
type endpointsFile struct {
	// LedgerID distinguishes the file of an earlier node in the same directory.
	LedgerID  string         `json:"ledger_id"`
	Version   ledger.Version `json:"membership_version"`
	Endpoints []string       `json:"endpoints"`
}

// loadMemberEndpoints ignores a damaged file, since the configured endpoints may still work.
func (f *Follower) loadMemberEndpoints() {
	var saved endpointsFile
	if _, err := f.options.NodeDirectory.readFile(endpointsFileName, &saved); err != nil {
		f.options.Logger.Warn("ignoring the saved endpoints of the cluster", "error", err)
	} else if saved.LedgerID == f.genesis.LedgerID {
		f.savedEndpoints = saved
		f.addEndpoints(saved.Endpoints)
	}
}

func (f *Follower) addMemberEndpoints(members *ledger.Membership) {
	current := endpointsFile{LedgerID: f.genesis.LedgerID, Version: members.Version}
	for _, member := range members.Nodes {
		if member.ClientAddress != "" {
			current.Endpoints = append(current.Endpoints, f.options.Scheme+member.ClientAddress)
		}
	}
	if f.addEndpoints(current.Endpoints); current.Version <= f.savedEndpoints.Version {
		return
	}
	f.savedEndpoints = current
	if err := f.options.NodeDirectory.writeFile(endpointsFileName, current); err != nil {
		f.options.Logger.Warn("with an empty data directory, this node would know only the endpoints in its standby.json", "error", err)
	}
}

// addEndpoints keeps the configured endpoints, since the addresses in a membership record may be outdated or unreachable from here.
func (f *Follower) addEndpoints(endpoints []string) {
	for _, endpoint := range endpoints {
		if !slices.Contains(f.options.Cluster.Endpoints, endpoint) {
			f.options.Cluster.Endpoints = append(f.options.Cluster.Endpoints, endpoint)
		}
	}
}
