package standby

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// A command promotes the nodes in these steps, and sends each to all nodes before the next. succession.Vote orders the commands.
//
//  1. StepPromise makes a node refuse every earlier command, and reports any promotion that it has accepted.
//  2. StepHold stops it from following, and reports how far it has come.
//  3. StepPrepare brings it to the version of the most advanced node, and reports the state that it would start with.
//  4. StepCommit has it accept the new ledger, once a majority has reported one state.
//  5. StepCommit with StepRequest.HasMajority makes it a member of that ledger.
//
// A command that must continue an accepted promotion omits the second and the third. StepResume undoes those.

// Protocol is the version of the steps. Release 0.3.0 has none, and refuses a request that names one.
const Protocol = 1

// Step names one request of a promotion.
type Step string

// The steps.
const (
	// StepQuery changes nothing, and reports the node's vote. A promoted member answers it too.
	StepQuery Step = "query"
	// StepInspect changes nothing. With StepRequest.IsPlanned, it also tries to read the cluster's refusals.
	StepInspect Step = "inspect"
	StepPromise Step = "promise"
	StepHold    Step = "hold"
	StepPrepare Step = "prepare"
	StepCommit  Step = "commit"
	StepResume  Step = "resume"
)

const (
	// ProofHeader holds the result of succession.SignProof, which authorizes the requests of a promotion.
	ProofHeader = "Ledger-Promotion-Proof"
	// RecordsPath serves a node's records to a sibling that is behind.
	RecordsPath = "/v1/promotion/records"
	// RefusalsPath is the route of a cluster that answers with the result of EncodeRefusals.
	RefusalsPath = "/v1/backup/refusals"
	// MaxRefusalBytes bounds that result, at about 600,000 clients.
	MaxRefusalBytes = 56 << 20

	// archiveTimeout is how long a held node waits for an archive that supplies no record.
	archiveTimeout = 10 * time.Second
)

// ErrRefused reports a step that the node's state does not allow.
var ErrRefused = errors.New("promotion refused")

// ErrNotHeld is the answer to StepCommit after StepResume.
var ErrNotHeld = fmt.Errorf("%w: the node is not held with the state of this promotion", ErrRefused)

// StepRequest is the body of a step.
type StepRequest struct {
	Protocol int               `json:"protocol,omitzero"`
	Ballot   succession.Ballot `json:"ballot,omitzero"`
	// InspectionID is random for each run of the command. A node verifies its files once for each.
	InspectionID uint64 `json:"inspection_id,omitzero"`
	// Withdraws is that of succession.Vote.CloseBallot, for StepResume.
	Withdraws bool `json:"withdraws,omitzero"`
	// IsPlanned is set if the cluster is fenced. StepHold then waits for Version, and StepPrepare reads the refusals.
	IsPlanned bool `json:"planned,omitempty"`
	// Version and Root are the end of the records that StepPrepare keeps. The node at SourceAddress has them.
	Version       ledger.Version `json:"version,omitempty"`
	Root          Hash           `json:"root,omitzero"`
	SourceAddress string         `json:"source_address,omitempty"`
	// DiscardedWrites has those of Report.UnsignedWrites that follow Version.
	DiscardedWrites []SystemWrite `json:"discarded_writes,omitempty"`
	// DroppedRuleNames is that of continuation.DiscardedSettings.
	DroppedRuleNames []string `json:"dropped_rule_names,omitempty"`
	// Promotion is that of StepCommit. The node keeps Summary for the command that continues it.
	Promotion *Promotion `json:"promotion,omitempty"`
	Summary   string     `json:"summary,omitempty"`
	// HasMajority is set once a majority has accepted Promotion under Ballot or, without a ballot, once another node has decided it.
	HasMajority bool `json:"has_majority,omitempty"`
}

// SystemWrite is the put of one system key.
type SystemWrite struct {
	ID    ledger.TransactionID `json:"transaction_id,omitzero"`
	Key   []byte               `json:"key"`
	Value []byte               `json:"value"`
}

// Report is the answer to a step.
type Report struct {
	// Parent describes the last applied record as the parent of a new ledger. It lacks Genesis and FirstTerm.
	Parent ledger.Parent    `json:"parent"`
	Root   Hash             `json:"root"`
	Time   ledger.Timestamp `json:"time"`
	// BaseVersion is that of the snapshot from which the store started. Only nodes with equal ones have equal states.
	BaseVersion    ledger.Version        `json:"base_version"`
	ClusterVersion ledger.ClusterVersion `json:"cluster_version"`
	Succession     succession.Settings   `json:"succession"`
	LagSeconds     float64               `json:"lag_seconds"`
	// HasCluster is set if the cluster has just confirmed, with a majority, that it serves.
	HasCluster bool `json:"has_cluster"`
	// FencedFor is the intended successor in the fence that is in force at LastSeenID, or empty.
	FencedFor string `json:"fenced_for,omitempty"`
	// LastSeenID is the last record that the node has received. The transactions after Parent have no signature.
	LastSeenID     ledger.TransactionID `json:"last_seen_transaction_id"`
	UnsignedCount  int                  `json:"unsigned_transaction_count"`
	UnsignedWrites []SystemWrite        `json:"unsigned_writes"`
	// Truncation is nil unless damage has shortened the ledger since the node was last current.
	Truncation *Truncation `json:"truncation,omitempty"`
	// ArchiveFailure is why StepHold did not read the archive to its end, or empty.
	ArchiveFailure string `json:"archive_failure,omitempty"`

	// PeerFailures is set by StepInspect. It has each sibling whose peer port the node does not reach.
	PeerFailures map[ledger.NodeID]string `json:"peer_failures,omitempty"`

	// IsPending answers a planned StepInspect that must be repeated: the node still verifies its files, or the cluster still reads its request table.
	IsPending bool `json:"pending,omitempty"`
	// ExportSeconds is the time that a planned StepInspect has taken to copy the refusals.
	ExportSeconds float64 `json:"export_seconds,omitempty"`

	// IsPreempted is the whole answer to a step that the node has refused with succession.ErrPreempted.
	IsPreempted bool `json:"preempted,omitempty"`
	// These and StateID answer StepQuery, StepPromise and StepCommit. Promotion is that of Vote, and PublicKey has signed it.
	NodeID    ledger.NodeID        `json:"node_id,omitempty"`
	Vote      succession.Vote      `json:"vote,omitzero"`
	Promotion *Promotion           `json:"promotion,omitempty"`
	PublicKey succession.PublicKey `json:"succession_key,omitempty"`
	Summary   string               `json:"summary,omitempty"`
	// MayHaveBeenMember is set unless the node's sync marker excludes that. Its vote may then be an older copy.
	MayHaveBeenMember bool `json:"may_have_been_member,omitempty"`
	// Successor is nil unless the node knows one of the followed ledger.
	Successor *succession.Statement `json:"successor,omitempty"`

	// StateID is set by StepPrepare. Nodes with equal ones write equal files for one Promotion.
	StateID string `json:"state_id,omitempty"`
	// StepPrepare sets MarkID to that of the node's sync marker, and LogIndex to that of its store.
	MarkID   rejoin.MarkID    `json:"mark_id,omitzero"`
	LogIndex cluster.LogIndex `json:"log_index,omitzero"`
	// RefusalsHash is zero unless the state includes the cluster's refusals.
	RefusalsHash Hash `json:"refusals_hash,omitzero"`
	// Revocations are the transactions that keep LaterPrincipals and LaterSettings in force.
	LaterPrincipals []continuation.PrincipalChange `json:"later_principal_changes,omitempty"`
	LaterSettings   []continuation.SettingChange   `json:"later_setting_changes,omitempty"`
	Revocations     [][]SystemWrite                `json:"revocations,omitempty"`
	// ReplacedSuccessionKeys are those that the new ledger must not name.
	ReplacedSuccessionKeys []succession.PublicKey `json:"replaced_succession_keys,omitempty"`
}

// ExecuteStep runs StepInspect, StepHold, StepPrepare or StepResume, once the Acceptor has admitted it. proof is passed on to a sibling.
func (f *Follower) ExecuteStep(ctx context.Context, step Step, request *StepRequest, proof string) (*Report, error) {
	if step == StepHold && request.IsPlanned && !f.isHeld.Load() {
		if err := f.progress.waitUntil(ctx, func(progress *Progress) (bool, error) { return progress.LastID.Version >= request.Version, nil }); err != nil {
			return nil, err
		}
	}
	if step == StepHold {
		f.isHeld.Store(true)
	}
	// A round can last as long as a dead node's timeout, or the replay of a whole archive.
	if cancel := f.cancelRound.Load(); cancel != nil && (step != StepInspect || f.GetProgress().CheckCurrent() != nil) {
		(*cancel)()
	}
	f.turn.Lock()
	defer f.turn.Unlock()
	if f.failure != nil {
		return nil, f.failure
	}
	switch step {
	case StepInspect:
		return f.inspectState(ctx, request.IsPlanned)
	case StepHold:
		return f.holdState(ctx, request)
	case StepPrepare:
		return f.prepareState(ctx, request, proof)
	case StepResume:
		if err := f.files.removeEntries(holdFileName, refusalsFileName); err != nil {
			return nil, err
		}
		f.isHeld.Store(false)
		return f.describeState()
	}
	return nil, fmt.Errorf("%w: step is %.40q, expected inspect, hold, prepare or resume", ErrRefused, step)
}

func (f *Follower) describeState() (*Report, error) {
	position, progress := f.writer.Store.GetPosition(), f.GetProgress()
	report := &Report{
		Root: Hash(f.records.Tree.GetRootHash()), Time: position.Time, BaseVersion: f.baseVersion, ClusterVersion: position.ClusterVersion,
		LagSeconds: progress.GetLag().Seconds(), LastSeenID: position.LastID,
	}
	report.Parent = ledger.Parent{
		LedgerID: f.genesis.GetGenesisAt(position.LastID.Version).LedgerID, TransactionID: position.LastID, TreeRoot: ledger.Hash(report.Root).String(),
		StateDigest: position.Digest.String(), KeyCount: position.KeyCount, Chain: position.Chain,
	}
	if f.options.Archive != nil {
		report.Parent.SharedVersion = ledger.Version(f.sharedVersion.Load())
	}
	fence, err := f.writer.Store.GetEntry([]byte(succession.FenceKey))
	if err != nil {
		return nil, err
	} else if fence.ID.Version > f.genesis.GetID().Version { // An ancestor's fence is not in force.
		report.FencedFor = succession.DecodeFence(fence.Value, fence.ID.Version).FencedFor
	}
	var record ledger.Record
	for _, frame := range f.records.ListUnsignedFrames() {
		if record.DecodeBody(frame[ledger.FrameHeaderBytes:]) != nil {
			break
		}
		if report.LastSeenID = record.ID; record.Kind == ledger.KindTransaction {
			report.UnsignedCount++
		}
	}
	if report.Truncation, err = f.files.readTruncation(); err != nil {
		return nil, err
	}
	if err := f.saveUnsignedWrites(); err != nil {
		return nil, err
	}
	report.UnsignedWrites = slices.Clone(f.unsigned.Writes)
	for _, write := range report.UnsignedWrites {
		if write.ID.Version > report.LastSeenID.Version {
			report.LastSeenID, report.UnsignedCount = write.ID, report.UnsignedCount+1
		}
		if string(write.Key) == succession.FenceKey {
			report.FencedFor = succession.DecodeFence(write.Value, write.ID.Version).FencedFor
		}
	}
	entry, err := f.writer.Store.GetEntry([]byte(succession.SettingsKey))
	if err == nil {
		report.Succession, err = succession.DecodeSettings(entry.Value)
	}
	return report, err
}

func (f *Follower) inspectState(ctx context.Context, isPlanned bool) (*Report, error) {
	report, err := f.describeState()
	if err != nil {
		return nil, err
	}
	if isPlanned {
		// The rounds continue meanwhile.
		source, startTime := f.getRefusalSource(), time.Now()
		f.turn.Unlock()
		_, _, err = readRefusals(ctx, source)
		f.turn.Lock()
		if report.ExportSeconds, report.IsPending = time.Since(startTime).Seconds(), errors.Is(err, errExportPending); report.IsPending {
			err = nil
		}
		if f.refusalSource = nil; err == nil {
			f.refusalSource = source
		}
		return report, err
	}
	// Any member may be the one that is down.
	source := f.options.Cluster.CloneSource()
	answers := make(chan bool, len(source.Endpoints))
	for range source.Endpoints {
		member := source.CloneSource()
		go func() {
			claim, err := readPosition(ctx, member)
			answers <- err == nil && !claim.IsFenced
		}()
		source.RotateEndpoints()
	}
	for range source.Endpoints {
		report.HasCluster = <-answers || report.HasCluster
	}
	return report, nil
}

func (f *Follower) holdState(ctx context.Context, request *StepRequest) (*Report, error) {
	var archiveErr error
	if request.IsPlanned {
		// An interrupted promotion has held the node before the fence.
		for f.writer.Store.GetPosition().LastID.Version < request.Version {
			if err := f.readCluster(ctx); f.failure != nil || !timing.SleepContext(ctx, roundInterval) {
				return nil, errors.Join(err, ctx.Err())
			} else if err != nil {
				f.options.Cluster.SelectNextNode()
			}
		}
	} else if f.options.Archive != nil {
		if archiveErr = f.drainArchive(ctx); f.failure != nil {
			return nil, f.failure
		} else if ctx.Err() != nil {
			return nil, fmt.Errorf("%w: it is still replaying the archive, at version %d; repeat the command when it has finished", ErrRefused, f.records.Tree.GetSize())
		}
	}
	report, err := f.describeState()
	if err != nil {
		return nil, err
	}
	if archiveErr != nil {
		report.ArchiveFailure = archiveErr.Error()
	}
	return report, f.files.writeFile(holdFileName, report)
}

// drainArchive is readArchive, and gives up after archiveTimeout without progress. It repeats a read that failed after some.
func (f *Follower) drainArchive(ctx context.Context) error {
	for {
		version := f.records.GetLastVersion()
		attemptContext, cancel := context.WithTimeout(ctx, archiveTimeout)
		err := f.readArchive(attemptContext)
		cancel()
		if err == nil || f.failure != nil || f.records.GetLastVersion() <= version {
			return err
		}
	}
}

func (f *Follower) prepareState(ctx context.Context, request *StepRequest, proof string) (*Report, error) {
	if version := f.records.Tree.GetSize(); !f.isHeld.Load() || version > request.Version {
		return nil, fmt.Errorf("%w: the node is at version %d, expected it to be held at or before version %d", ErrRefused, version, request.Version)
	}
	// The command has excluded an earlier decision.
	if mark, err := f.options.SyncMarker.RecordUnclaimed(); err != nil {
		return nil, err
	} else if mark == rejoin.MarkClaimed {
		return nil, fmt.Errorf("%w: the node has been a member of the promoted ledger since its host booted, and its directories are older copies", ErrRefused)
	}
	if err := f.copySiblingRecords(ctx, request, proof); err != nil {
		return nil, fmt.Errorf("copy the records through version %d from %s: %w", request.Version, request.SourceAddress, err)
	}
	report, err := f.describeState()
	if err != nil {
		return nil, err
	}
	if report.MarkID, err = f.options.SyncMarker.ReadMarkID(); err != nil {
		return nil, err
	}
	if request.IsPlanned {
		if report.RefusalsHash, err = f.copyRefusals(ctx); err != nil {
			return nil, fmt.Errorf("copy the refusals of the cluster: %w", err)
		}
	}
	discarded := continuation.DiscardedSettings{DroppedRuleNames: request.DroppedRuleNames}
	for _, write := range request.DiscardedWrites {
		discarded.AddWrite(write.ID, write.Key, write.Value)
	}
	merged, err := discarded.Merge(f.writer.Store)
	if errors.Is(err, continuation.ErrRuleSelection) {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	} else if err != nil {
		return nil, err
	}
	report.LaterPrincipals, report.LaterSettings, report.ReplacedSuccessionKeys = merged.Principals, merged.Settings, merged.ReplacedSuccessionKeys
	for _, writes := range merged.Transactions {
		var revocation []SystemWrite
		for _, write := range writes {
			revocation = append(revocation, SystemWrite{Key: write.Key, Value: write.Value})
		}
		report.Revocations = append(report.Revocations, revocation)
	}
	report.LogIndex = f.writer.Store.GetPosition().Log.Index
	report.StateID = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendln(nil, f.baseVersion, f.writer.Store.GetPosition().Log, report.Root, report.Parent.StateDigest, report.RefusalsHash)))
	if f.failure = f.writer.Chunks.Sync(); f.failure != nil {
		return nil, f.failure
	}
	// The promotion reopens that chunk, which would cut it at any damage.
	if err := f.writer.Chunks.VerifyOpenChunk(func(int) error { return ctx.Err() }); err != nil {
		return nil, fmt.Errorf("verify the open chunk: %w", err)
	}
	return report, f.files.writeFile(holdFileName, report)
}

// copySiblingRecords ends exactly at request.Version. The sibling has authenticated its records, and request.Root names them.
func (f *Follower) copySiblingRecords(ctx context.Context, request *StepRequest, proof string) error {
	if f.failure = f.resetAuthenticator(f.records.Tree); f.failure != nil {
		return f.failure
	}
	sibling := f.options.NewSibling(request.SourceAddress)
	defer sibling.HTTPClient.CloseIdleConnections()
	sibling.RecordsPath = RecordsPath
	sibling.Header.Set(ProofHeader, proof)
	if err := f.readMember(func(first ledger.Version) iter.Seq2[[][]byte, error] {
		return sibling.IterateRecordPages(ctx, first, request.Version, request.Version)
	}); err != nil {
		return err
	}
	return f.finishFrames(f.records.ReleaseThrough(ledger.Checkpoint{Version: request.Version, Root: ledger.Hash(request.Root)}))
}

// EncodeRefusals puts the version of the fence that is in force, or 0, before a result of store.ExportRefusals, which is empty while that is incomplete.
func EncodeRefusals(fenceVersion ledger.Version, refusals []byte) []byte {
	return append(codec.AppendUvarint(nil, fenceVersion), refusals...)
}

var errExportPending = errors.New("the member has not yet read its whole request table")

// getRefusalSource prefers the member of the last StepInspect, which has indexed its refusals.
func (f *Follower) getRefusalSource() *transfer.Cluster {
	source := f.options.Cluster.CloneSource()
	for f.refusalSource != nil && source.Endpoints[0] != f.refusalSource.Endpoints[0] {
		source.RotateEndpoints() // No endpoint is ever removed.
	}
	return source
}

func readRefusals(ctx context.Context, source *transfer.Cluster) (fenceVersion ledger.Version, refusals []byte, err error) {
	var content []byte
	for range source.Endpoints {
		if content, err = source.ReadPage(ctx, RefusalsPath); err == nil {
			break
		}
		source.SelectNextNode()
	}
	if err != nil {
		return 0, nil, err
	}
	decoder := codec.NewDecoder(content)
	fenceVersion, refusals = ledger.Version(decoder.ReadUvarint()), decoder.ReadRemainder()
	if err = decoder.Finish(); err == nil && len(refusals) == 0 {
		err = errExportPending
	} else if err == nil {
		_, err = store.DecodeRefusals(refusals)
	}
	return fenceVersion, refusals, err
}

// copyRefusals fails unless the cluster has been fenced since before this node's last record, so that it has decided nothing later.
func (f *Follower) copyRefusals(ctx context.Context) (Hash, error) {
	fenceVersion, refusals, err := readRefusals(ctx, f.getRefusalSource())
	if err != nil {
		return Hash{}, err
	}
	fence, err := f.writer.Store.GetEntry([]byte(succession.FenceKey))
	if err != nil {
		return Hash{}, err
	}
	if fenceVersion == 0 || fenceVersion != fence.ID.Version {
		return Hash{}, fmt.Errorf("%w: the fence in force has version %d, and this node's last one version %d", ErrRefused, fenceVersion, fence.ID.Version)
	}
	return sha256.Sum256(refusals), durable.ReplaceFile(vfs.Default, f.files.getPath(refusalsFileName), refusals)
}

func (d Directory) loadRefusals(expectedHash Hash) (*store.Refusals, error) {
	content, err := os.ReadFile(d.getPath(refusalsFileName))
	if err != nil {
		return nil, err
	}
	if hash := Hash(sha256.Sum256(content)); hash != expectedHash {
		return nil, fmt.Errorf("%s has hash %x, expected %x", d.getPath(refusalsFileName), hash, expectedHash)
	}
	return store.DecodeRefusals(content)
}
