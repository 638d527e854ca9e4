package promotion

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// decisionFileName holds the Result of a decided promotion, and the standby.Promotion that each node must receive.
	decisionFileName = "promotion.json"

	// A step waits plannedStepTimeout for a node while the cluster is fenced, and otherwise stepTimeout, which covers an archive that hangs.
	plannedStepTimeout = 3 * time.Second
	inspectTimeout     = 15 * time.Second
	stepTimeout        = 20 * time.Second
	// startTimeout bounds the wait for the new cluster to serve.
	startTimeout = 2 * time.Minute
	// maxPlannedLag keeps a switch from fencing the cluster for a standby that would need long to reach the fence.
	maxPlannedLag = 2 * time.Second
	// maxPrepareAttempts covers the last checkpoint of a fenced cluster, which changes the dates in its refusals.
	maxPrepareAttempts = 3
)

// Options configures Promote.
type Options struct {
	Key ed25519.PrivateKey
	// Cluster is nil if the cluster is lost, and its last writes with it.
	Cluster *Cluster
	// AreOtherStandbysStopped is the operator's word that neither an older standby nor the target of a fence is, or will be, promoted.
	AreOtherStandbysStopped bool
	// Report receives each step that the operator should see at once.
	Report func(message string)
}

// Result describes a promotion.
type Result struct {
	LedgerID      string `json:"ledger_id"`
	PredecessorID string `json:"predecessor_id"`
	// IsPlanned is set if the cluster was fenced first, so that nothing is lost.
	IsPlanned bool `json:"planned"`
	// LastKeptID and LastKeptTime are those of the last record of the predecessor that the new ledger has.
	LastKeptID   ledger.TransactionID `json:"last_kept_transaction_id"`
	LastKeptTime time.Time            `json:"last_kept_time"`
	KeyCount     uint64               `json:"key_count"`
	// LastSeenID is the last record that any node had received. UnsignedCount of the transactions through it lacked a signature, and are lost.
	LastSeenID      ledger.TransactionID           `json:"last_seen_transaction_id"`
	UnsignedCount   int                            `json:"unsigned_transaction_count"`
	LaterPrincipals []continuation.PrincipalChange `json:"later_principal_changes"`
	LaterSettings   []continuation.SettingChange   `json:"later_setting_changes"`
	// PauseSeconds is the time from the fence until the new cluster served. It is 0 unless this run set the fence.
	PauseSeconds float64 `json:"pause_seconds,omitempty"`
	// PendingIDs are the nodes that have not received the promotion. Another run delivers it.
	PendingIDs []ledger.NodeID `json:"pending_node_ids"`
	// Warnings need the operator's attention.
	Warnings []string `json:"warnings"`
}

type decision struct {
	Result
	Promotion *standby.Promotion `json:"promotion"`
}

// promoter is one run of Promote.
type promoter struct {
	*Standby
	Options
	// participants are the nodes that have completed each step so far.
	participants []NodeResult[standby.Report]
	fencedAt     time.Time
	result       Result
}

// Promote turns the standby into the cluster, and returns once that serves. A run that follows an interrupted one completes it.
func (s *Standby) Promote(ctx context.Context, options Options) (*Result, error) {
	p := &promoter{Standby: s, Options: options}
	var decided decision
	content, err := os.ReadFile(s.getDecisionPath())
	if err == nil {
		if err = json.Unmarshal(content, &decided); err == nil && (decided.Promotion == nil || decided.Promotion.Genesis == nil) {
			err = errors.New("it has no promotion")
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", s.getDecisionPath(), err)
		}
		options.Report("Continuing the promotion that an earlier run decided.")
		for index, warning := range decided.Warnings {
			decided.Warnings[index] = "at the time of that decision, " + warning
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if decided, err = p.decidePromotion(ctx); err != nil {
		return nil, err
	}
	if err := p.commitPreparedNodes(ctx, &decided); err != nil {
		return nil, err
	}
	if err := p.deliverPromotion(ctx, &decided); err != nil {
		return nil, fmt.Errorf("the promotion is decided, and cannot be undone; repeat this command to complete it: %w", err)
	}
	return &decided.Result, nil
}

// decidePromotion leaves everything as it was if it fails.
func (p *promoter) decidePromotion(ctx context.Context) (decided decision, err error) {
	p.result = Result{LedgerID: p.settings.Successor.LedgerID, PredecessorID: p.GetFollowedLedgerID(), IsPlanned: p.Cluster != nil, Warnings: []string{}}
	if err := p.inspectNodes(ctx); err != nil {
		return decided, err
	}
	inspected := p.listParticipants()
	defer func() {
		if err != nil && !p.hasDecision() {
			err = errors.Join(err, p.undoPreparation(context.WithoutCancel(ctx), inspected))
		}
	}()
	request := &standby.StepRequest{IsPlanned: p.result.IsPlanned}
	fence := succession.FenceChange{SuccessorID: p.result.LedgerID, IsFenced: true}
	if request.IsPlanned {
		p.fencedAt = time.Now()
		state, err := p.Cluster.setFence(ctx, fence)
		if request.Version, fence.FinalVersion = state.FenceVersion, state.FenceVersion; err != nil {
			return decided, fmt.Errorf("fence the cluster: %w", err)
		}
		p.Report(fmt.Sprintf("Fenced ledger %s at version %d.", p.result.PredecessorID, state.FenceVersion))
	}
	if err := p.advanceParticipants(ctx, standby.StepHold, request); err != nil {
		return decided, err
	}
	if err := p.checkOtherFence(); err != nil {
		return decided, err
	}
	p.selectEnd(request)
	if err := p.prepareNodes(ctx, request); err != nil {
		return decided, err
	}
	if decided.Promotion, err = p.buildPromotion(); err != nil {
		return decided, err
	}
	if request.IsPlanned {
		if _, err := p.Cluster.setFence(ctx, fence); err != nil {
			return decided, fmt.Errorf("make the fence final: %w", err)
		}
	}
	decided.Result = p.result
	content, err := json.MarshalIndent(decided, "", "  ")
	if err != nil {
		return decided, err
	}
	if p.hasDecision() {
		return decided, fmt.Errorf("another run has written %s meanwhile; repeat this command to complete that promotion", p.getDecisionPath())
	}
	return decided, durable.ReplaceFile(vfs.Default, p.getDecisionPath(), content)
}

func (p *promoter) listParticipants() (members []config.Member) {
	for _, participant := range p.participants {
		members = append(members, participant.Member)
	}
	return members
}

// keepParticipants drops the nodes that failed, and fails unless a majority remains.
func (p *promoter) keepParticipants(step string, results []NodeResult[standby.Report]) error {
	var failures error
	p.participants = nil
	for _, result := range results {
		if failures = errors.Join(failures, result.Err); result.Err == nil {
			p.participants = append(p.participants, result)
		} else {
			p.result.Warnings = append(p.result.Warnings, fmt.Sprintf("%v; it will copy the state of the others", result.Err))
		}
	}
	if majority := cluster.GetMajority(len(p.members)); len(p.participants) < majority {
		return errors.Join(fmt.Errorf("%d of %d standby nodes %s, expected at least %d", len(p.participants), len(p.members), step, majority), failures)
	}
	return nil
}

func (p *promoter) advanceParticipants(ctx context.Context, step standby.Step, request *standby.StepRequest) error {
	timeout := stepTimeout
	if request.IsPlanned {
		timeout = plannedStepTimeout
	}
	startTime := time.Now()
	results := p.executeStep(ctx, p.Key, p.listParticipants(), step, request, timeout)
	p.Report(fmt.Sprintf("The step %s took %.2f s.", step, time.Since(startTime).Seconds()))
	return p.keepParticipants("completed the step "+string(step), results)
}

// inspectNodes changes nothing. It selects the nodes that the later steps wait for.
func (p *promoter) inspectNodes(ctx context.Context) error {
	var results []NodeResult[standby.Report]
	for _, status := range p.ListStatuses(ctx) {
		if status.Err == nil && status.Value.Standby == nil {
			return fmt.Errorf("node %d is already promoted; repeat the command in the copy of the standby's directory that has %s", status.ID, decisionFileName)
		}
		if status.Err == nil && status.Value.Successor != nil {
			return fmt.Errorf("ledger %s already has the successor %.64q, as node %d knows; a second one would split the clients", p.result.PredecessorID, status.Value.Successor.SuccessorID, status.ID)
		}
		results = append(results, NodeResult[standby.Report]{Member: status.Member, Err: status.Err})
	}
	if err := p.keepParticipants("answered", results); err != nil {
		return err
	}
	isFenced := false
	if p.Cluster != nil {
		state, err := p.Cluster.GetState(ctx)
		if err != nil {
			return fmt.Errorf("a planned switch needs the cluster; if that is lost, --accept-loss promotes the standby as far as it has come: %w", err)
		}
		if err := p.checkRightToSucceed(state.Settings); err != nil {
			return err
		}
		isFenced = state.FencedFor != ""
	}
	results = p.executeStep(ctx, p.Key, p.listParticipants(), standby.StepInspect, &standby.StepRequest{IsPlanned: p.Cluster != nil}, inspectTimeout)
	for index, result := range results {
		switch report := result.Value; {
		case report == nil:
		case report.HasCluster:
			return fmt.Errorf("the cluster still serves, as node %d has just seen; omit --accept-loss for a switch that loses nothing", result.ID)
		case p.Cluster != nil && !isFenced && report.LagSeconds > maxPlannedLag.Seconds():
			results[index].Err = fmt.Errorf("node %d: it is %.1f s behind, expected at most %v", result.ID, report.LagSeconds, maxPlannedLag)
		}
	}
	return p.keepParticipants("are ready", results)
}

// checkRightToSucceed admits only the oldest standby, also to a planned switch. A fence does not
// restrain an older standby that is cut off: that one may already be promoted, or be promoted later.
func (p *promoter) checkRightToSucceed(settings succession.Settings) error {
	if p.AreOtherStandbysStopped || settings.IsOldestStandby(p.listAddresses()) {
		return nil
	}
	return fmt.Errorf("this is not the oldest of the cluster's standbys, whose addresses are %q in order of age; promote the oldest, "+
		"or stop each older one for good and give --other-standbys-stopped", settings.StandbyAddresses)
}

// checkOtherFence refuses a failover after a planned switch to another standby has begun, because that switch may have been completed.
// It catches a wrong AreOtherStandbysStopped of that switch, if this standby has received the fence.
func (p *promoter) checkOtherFence() error {
	fencedFor := slices.MaxFunc(p.participants, func(left, right NodeResult[standby.Report]) int {
		return cmp.Compare(left.Value.LastSeenID.Version, right.Value.LastSeenID.Version)
	}).Value.FencedFor
	if p.result.IsPlanned || p.AreOtherStandbysStopped || fencedFor == "" || fencedFor == p.result.LedgerID {
		return nil
	}
	return fmt.Errorf("the cluster was fenced for a switch to ledger %.64q, which may be serving; give --other-standbys-stopped if that standby is stopped for good", fencedFor)
}

// selectEnd makes request name the records of the most advanced node, and the changes of principals that follow them.
func (p *promoter) selectEnd(request *standby.StepRequest) {
	source := slices.MaxFunc(p.participants, func(left, right NodeResult[standby.Report]) int {
		return cmp.Compare(left.Value.Parent.TransactionID.Version, right.Value.Parent.TransactionID.Version)
	})
	request.Version, request.Root, request.SourceAddress = source.Value.Parent.TransactionID.Version, source.Value.Root, source.ClientAddress
	p.result.LastSeenID, p.result.UnsignedCount = source.Value.LastSeenID, source.Value.UnsignedCount
	hasReadArchive := false
	for _, participant := range p.participants {
		report := participant.Value
		if report.LastSeenID.Version > p.result.LastSeenID.Version && report.Parent.TransactionID.Version == request.Version {
			p.result.LastSeenID, p.result.UnsignedCount = report.LastSeenID, report.UnsignedCount
		}
		for _, write := range report.UnsignedWrites {
			if write.ID.Version > request.Version {
				request.DiscardedWrites = append(request.DiscardedWrites, write)
			}
		}
		hasReadArchive = hasReadArchive || report.ArchiveFailure == ""
	}
	if !hasReadArchive {
		p.result.Warnings = append(p.result.Warnings, "no node could read the archive to its end, so that may have later records: "+source.Value.ArchiveFailure)
	}
}

// prepareNodes keeps the largest group of nodes with one state.
func (p *promoter) prepareNodes(ctx context.Context, request *standby.StepRequest) error {
	for attempt := 1; ; attempt++ {
		if err := p.advanceParticipants(ctx, standby.StepPrepare, request); err != nil {
			return err
		}
		counts, hasOneRefusalSet := map[string]int{}, true
		for _, participant := range p.participants {
			counts[participant.Value.StateID]++
			hasOneRefusalSet = hasOneRefusalSet && participant.Value.RefusalsHash == p.participants[0].Value.RefusalsHash
		}
		if !hasOneRefusalSet && attempt < maxPrepareAttempts {
			continue
		}
		common := slices.MaxFunc(p.participants, func(left, right NodeResult[standby.Report]) int {
			return cmp.Compare(counts[left.Value.StateID], counts[right.Value.StateID])
		}).Value
		results := slices.Clone(p.participants)
		for index, result := range results {
			if result.Value.StateID != common.StateID {
				results[index].Err = fmt.Errorf("node %d: its state differs from the others'; its base version is %d, and theirs %d", result.ID, result.Value.BaseVersion, common.BaseVersion)
			}
		}
		return p.keepParticipants("have one state", results)
	}
}

func countMergeResults(report *standby.Report) int {
	count := len(report.LaterSettings)
	for _, change := range report.LaterPrincipals {
		if change.RateLimit != (access.RateLimit{}) {
			count++
		}
	}
	return count
}

func (p *promoter) buildPromotion() (*standby.Promotion, error) {
	// All participants have one state, but a node of release 0.3.0 merges only a part of the discarded settings.
	report := slices.MaxFunc(p.participants, func(left, right NodeResult[standby.Report]) int {
		return cmp.Compare(countMergeResults(left.Value), countMergeResults(right.Value))
	}).Value
	followed := p.settings.Followed
	parent := report.Parent
	if parent.TransactionID.Version < p.settings.SettingsVersion {
		return nil, fmt.Errorf("the standby has come only to %s, and was created at version %d; let it finish its first copy, or use `ledgerkv restore`", parent.TransactionID, p.settings.SettingsVersion)
	}
	if key := succession.GetPublicKey(p.Key); key != report.Succession.PublicKey {
		return nil, fmt.Errorf("the succession key is %s, and the cluster has named %s", key, report.Succession.PublicKey)
	}
	if err := p.checkRightToSucceed(report.Succession); err != nil {
		return nil, err
	}
	parent.Genesis, parent.FirstTerm, parent.IsComplete = followed, ledger.DrawFirstTerm(max(parent.TransactionID.Term, p.result.LastSeenID.Term)), p.result.IsPlanned
	if earlier := followed.Parent; earlier != nil {
		parent.FirstVersion, parent.FirstChunkHeader = earlier.FirstVersion, earlier.FirstChunkHeader
	}
	// Each node has every chunk after its own shared version.
	for _, participant := range p.participants {
		parent.SharedVersion = max(parent.SharedVersion, participant.Value.Parent.SharedVersion)
	}
	genesis := *p.settings.Successor
	genesis.Parent, genesis.CreatedAt, genesis.FormatVersion = &parent, report.Time, max(genesis.FormatVersion, int(report.ClusterVersion))
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	if sizeBytes := len(genesis.GetRecord().Payload); sizeBytes > ledger.MaxGenesisBytes {
		return nil, fmt.Errorf("the membership changes make a genesis record of %d bytes, expected at most %d", sizeBytes, ledger.MaxGenesisBytes)
	}
	statement := succession.NewStatement(followed.LedgerID, &genesis, p.listAddresses()).Sign(p.Key)
	inherited := report.Succession.AddStatement(statement)
	if slices.Contains(report.ReplacedSuccessionKeys, inherited.PublicKey) {
		inherited.PublicKey = ""
	}
	settings := standby.SystemWrite{Key: []byte(succession.SettingsKey), Value: inherited.Encode()}
	promotion := &standby.Promotion{Genesis: &genesis, Statement: statement, StateID: report.StateID, Transactions: append(report.Revocations, []standby.SystemWrite{settings})}
	_, _ = rand.Read(promotion.SaltSeed[:]) // It never returns an error.
	p.result.LastKeptID, p.result.LastKeptTime, p.result.KeyCount = parent.TransactionID, report.Time.GetTime().UTC(), parent.KeyCount
	p.result.LaterPrincipals = append([]continuation.PrincipalChange{}, report.LaterPrincipals...)
	p.result.LaterSettings = append([]continuation.SettingChange{}, report.LaterSettings...)
	return promotion, nil
}

func (p *promoter) undoPreparation(ctx context.Context, members []config.Member) error {
	if err := p.resumeNodes(ctx, p.Options, members); err != nil {
		return fmt.Errorf("this run promoted nothing, but a fence or a hold may remain; repeat it, or run `ledgerkv standby cancel`: %w", err)
	}
	p.Report("Nothing was promoted, and no fence remains.")
	return nil
}

// Cancel ends a promotion that was interrupted before its decision. options.Cluster is nil if no fence needs lifting.
func (s *Standby) Cancel(ctx context.Context, options Options) error {
	if s.hasDecision() {
		return fmt.Errorf("the promotion in %s is decided, and cannot be undone; complete it with `ledgerkv standby promote`", s.getDecisionPath())
	}
	return s.resumeNodes(ctx, options, s.members)
}

// resumeNodes lets the cluster serve, and then members follow it. It changes nothing if the fence is final.
func (s *Standby) resumeNodes(ctx context.Context, options Options, members []config.Member) (failures error) {
	if options.Cluster != nil {
		_, failures = options.Cluster.setFence(ctx, succession.FenceChange{SuccessorID: s.settings.Successor.LedgerID})
		if getStatusCode(failures) == http.StatusConflict {
			return failures
		}
	}
	for _, result := range s.executeStep(ctx, options.Key, members, standby.StepResume, &standby.StepRequest{}, stepTimeout) {
		if result.Err != nil {
			failures = errors.Join(failures, fmt.Errorf("a standby node may still be held: %w", result.Err))
		}
	}
	return failures
}

// commitPreparedNodes returns nil once a majority has accepted the promotion. Until then, no node discards its state, and the cluster sees no statement.
func (p *promoter) commitPreparedNodes(ctx context.Context, decided *decision) (failures error) {
	members := p.listParticipants()
	if len(members) == 0 {
		members = p.members
	}
	acceptedCount, refusedCount := 0, 0
	for _, result := range p.executeStep(ctx, p.Key, members, standby.StepCommit, &standby.StepRequest{Promotion: decided.Promotion}, queryTimeout) {
		// A member has no route for promotions.
		if getStatusCode(result.Err) == http.StatusNotFound {
			if result.Err = p.checkMemberStatement(ctx, result.Member, decided.Promotion.Statement); errors.Is(result.Err, errOtherPromotion) {
				return errors.Join(result.Err, os.Remove(p.getDecisionPath()))
			}
		}
		switch {
		case result.Err != nil:
			failures = errors.Join(failures, result.Err)
		case result.Value != nil && result.Value.IsNotHeld:
			failures, refusedCount = errors.Join(failures, fmt.Errorf("node %d: %w", result.ID, standby.ErrNotHeld)), refusedCount+1
		default:
			acceptedCount++
		}
	}
	if majority := cluster.GetMajority(len(p.members)); acceptedCount == 0 && len(p.members)-refusedCount < majority {
		return errors.Join(errors.New("the promotion was canceled meanwhile; if the cluster is still fenced, repeat this command"), os.Remove(p.getDecisionPath()))
	} else if acceptedCount < majority {
		return fmt.Errorf("%d standby nodes have accepted the promotion, expected at least %d; repeat this command: %w", acceptedCount, majority, failures)
	}
	return nil
}

var errOtherPromotion = errors.New("another run has promoted the standby; use the copy of its directory that has " + decisionFileName)

// checkMemberStatement fails unless expected has promoted member.
func (p *promoter) checkMemberStatement(ctx context.Context, member config.Member, expected succession.SignedStatement) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var list succession.StatementList
	if err := exchangeJSON(ctx, p.nodes, p.scheme+member.ClientAddress+succession.StatementsPath, nil, nil, &list); err != nil || slices.Contains(list.Statements, expected) {
		return err
	}
	for _, signed := range list.Statements {
		if statement, err := signed.Open(succession.GetPublicKey(p.Key), p.GetFollowedLedgerID()); err == nil && statement.SuccessorID == p.settings.Successor.LedgerID {
			return fmt.Errorf("node %d: %w", member.ID, errOtherPromotion)
		}
	}
	return fmt.Errorf("node %d is still starting as a member", member.ID)
}

// deliverPromotion returns once a node of the new cluster serves.
func (p *promoter) deliverPromotion(ctx context.Context, decided *decision) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	if p.Cluster != nil {
		requests.Go(func() { p.Cluster.announceSuccessor(ctx, decided.Promotion.Statement, time.Second) })
	}
	// A node that is down must not delay the wait for the others.
	var results []NodeResult[standby.Report]
	requests.Go(func() {
		results = p.executeStep(ctx, p.Key, p.members, standby.StepCommit, &standby.StepRequest{Promotion: decided.Promotion, HasMajority: true}, queryTimeout)
	})
	err := p.waitUntilServing(ctx)
	if !p.fencedAt.IsZero() {
		decided.PauseSeconds = time.Since(p.fencedAt).Seconds()
	}
	requests.Wait()
	decided.PendingIDs = []ledger.NodeID{}
	for index, status := range p.ListStatuses(ctx) {
		// A member has no route for promotions.
		if failure := results[index].Err; failure != nil && getStatusCode(failure) != http.StatusNotFound && (status.Err != nil || status.Value.Standby != nil) {
			if decided.PendingIDs = append(decided.PendingIDs, status.ID); err != nil {
				err = errors.Join(err, failure)
			}
		}
	}
	if err != nil {
		return err
	}
	if len(decided.PendingIDs) > 0 {
		return provision.WriteTrustFile(p.directory, decided.Promotion.Genesis)
	}
	// A node that runs in this directory must write its own trust.json, which completes its promotion.
	var promotedIDs []ledger.NodeID
	for _, status := range p.ListStatuses(ctx) {
		if status.Err == nil && status.Value.Standby == nil {
			promotedIDs = append(promotedIDs, status.ID)
		}
	}
	return provision.ConvertStandbyDirectory(p.directory, decided.Promotion.Genesis, promotedIDs)
}

func (p *promoter) waitUntilServing(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	waitContext, finish := context.WithCancel(ctx)
	defer finish()
	var failures error
	for _, result := range askMembers(p.members, func(member config.Member, _ *struct{}) error {
		for {
			status := p.listStatuses(waitContext, []config.Member{member})[0]
			err := status.Err
			if err == nil && status.Value.Standby == nil && status.Value.Ready {
				finish()
				return nil
			} else if err == nil {
				err = fmt.Errorf("it is a %s: %s", status.Value.Role, status.Value.Detail)
			}
			if !timing.SleepContext(waitContext, retryDelay) {
				return err
			}
		}
	}) {
		if result.Err == nil {
			return nil
		}
		failures = errors.Join(failures, result.Err)
	}
	return fmt.Errorf("the new cluster does not serve: %w", errors.Join(ctx.Err(), failures))
}
