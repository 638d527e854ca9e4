package promotion

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// decisionFileName holds a decision.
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
	// NewerKey, unless nil, has replaced Key in a record that the standby has not applied. It signs a second statement.
	NewerKey ed25519.PrivateKey
	// DroppedRuleNames is that of continuation.DiscardedSettings.
	DroppedRuleNames []string
	// Cluster is nil if the cluster is lost, and its last writes with it.
	Cluster *Cluster
	// AreOtherStandbysStopped is the operator's word that neither an older standby nor the target of a fence is, or will be, promoted.
	AreOtherStandbysStopped bool
	// HasNeverServed is the operator's word that no earlier promotion of this standby has served.
	HasNeverServed bool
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

// promoter is one run of Promote or Cancel.
type promoter struct {
	*Standby
	Options
	ballot succession.Ballot
	// recorded is nil unless release 0.3.0 has left a decisionFileName that no node has confirmed.
	recorded *decision
	// voters hold the answers to the query, and then to the promise. participants are the nodes that have completed each step so far.
	voters, participants []NodeResult[standby.Report]
	inspections          []NodeResult[standby.Report]
	// baseFenceVersion was read before the promise, so each later cancellation voids this run's request for a fence.
	baseFenceVersion ledger.Version
	fencedAt         time.Time
	result           Result
	// deliveryFailures explain the pending nodes that run.
	deliveryFailures []string
}

// Promote turns the standby into the cluster, and returns once that serves. A run that follows an interrupted one completes it.
func (s *Standby) Promote(ctx context.Context, options Options) (*Result, error) {
	p := &promoter{Standby: s, Options: options}
	p.result = Result{LedgerID: p.settings.Successor.LedgerID, PredecessorID: p.GetFollowedLedgerID(), IsPlanned: p.Cluster != nil, Warnings: []string{}}
	decided, err := p.findDecision(ctx)
	if err != nil {
		return nil, err
	}
	isEarlier := decided != nil
	if isEarlier {
		err = p.checkContinuation(ctx, decided)
	} else {
		decided, err = p.decidePromotion(ctx)
	}
	if err != nil {
		return nil, err
	}
	// The nodes hold the decision, so a directory that cannot be written must not stop it.
	if err := errors.Join(p.writeDecisionFile(decided), provision.WriteTrustFile(p.directory, decided.Promotion.Genesis), p.deliverPromotion(ctx, decided)); err != nil {
		return nil, fmt.Errorf("the promotion is decided, and cannot be undone; repeat this command to complete it: %w", err)
	}
	if isEarlier {
		options.Report("Continued the promotion that an earlier run decided.")
		for index, warning := range decided.Warnings {
			decided.Warnings[index] = "at the time of that decision, " + warning
		}
	}
	decided.Warnings = append(decided.Warnings, p.deliveryFailures...)
	return &decided.Result, nil
}

// preparePromotion follows the promises of a majority that bind this run to no earlier promotion. It leaves everything as it was if it fails.
func (p *promoter) preparePromotion(ctx context.Context) (decided *decision, err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, p.undoPreparation(context.WithoutCancel(ctx), err))
		}
	}()
	decided = new(decision)
	request := &standby.StepRequest{IsPlanned: p.result.IsPlanned, DroppedRuleNames: p.DroppedRuleNames}
	fence := succession.FenceChange{SuccessorID: p.result.LedgerID, IsFenced: true, BaseVersion: &p.baseFenceVersion}
	if request.IsPlanned {
		p.fencedAt = time.Now()
		state, err := p.Cluster.setFence(ctx, fence)
		if request.Version, fence.FinalVersion, fence.BaseVersion = state.FenceVersion, state.FenceVersion, nil; err != nil {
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
	if err := p.checkTruncations(request.Version); err != nil {
		return decided, err
	}
	if err := p.prepareNodes(ctx, request); err != nil {
		return decided, err
	}
	if decided.Promotion, err = p.buildPromotion(); err != nil {
		return decided, err
	}
	if request.IsPlanned {
		if err := p.checkPeerLinks(); err != nil {
			return decided, err
		}
		if _, err := p.Cluster.setFence(ctx, fence); err != nil {
			return decided, fmt.Errorf("make the fence final: %w", err)
		}
	}
	decided.Result = p.result
	return decided, nil
}

func listMembers(results []NodeResult[standby.Report]) (members []config.Member) {
	for _, result := range results {
		members = append(members, result.Member)
	}
	return members
}

func (p *promoter) listParticipants() []config.Member {
	return listMembers(p.participants)
}

// selectMajority returns the nodes that did not fail, and an error unless those are a majority.
func (p *promoter) selectMajority(step string, results []NodeResult[standby.Report]) (selected []NodeResult[standby.Report], _ error) {
	var failures error
	for _, result := range results {
		if failures = errors.Join(failures, result.Err); result.Err == nil {
			selected = append(selected, result)
		}
	}
	if majority := cluster.GetMajority(len(p.members)); len(selected) < majority {
		return selected, errors.Join(fmt.Errorf("%d of %d standby nodes %s, expected at least %d", len(selected), len(p.members), step, majority), failures)
	}
	return selected, nil
}

// keepParticipants drops the nodes that failed, and fails unless a majority remains.
func (p *promoter) keepParticipants(step string, results []NodeResult[standby.Report]) (err error) {
	for _, result := range results {
		if result.Err != nil {
			p.result.Warnings = append(p.result.Warnings, fmt.Sprintf("%v; it will copy the state of the others", result.Err))
		}
	}
	p.participants, err = p.selectMajority(step, results)
	return err
}

func (p *promoter) advanceParticipants(ctx context.Context, step standby.Step, request *standby.StepRequest) error {
	timeout := stepTimeout
	if request.IsPlanned {
		timeout = p.getPlannedTimeout(step)
	}
	startTime := time.Now()
	results := p.sendStep(ctx, p.listParticipants(), step, *request, timeout)
	p.Report(fmt.Sprintf("The step %s took %.2f s.", step, time.Since(startTime).Seconds()))
	return p.keepParticipants("completed the step "+string(step), results)
}

// inspectNodes changes nothing. It selects the nodes that the later steps wait for.
func (p *promoter) inspectNodes(ctx context.Context) error {
	for _, node := range p.participants {
		if known := node.Value.Successor; known != nil {
			return fmt.Errorf("ledger %s already has the successor %.64q, as node %d knows; a second one would split the clients", p.result.PredecessorID, known.SuccessorID, node.ID)
		}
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
		isFenced, p.baseFenceVersion = state.FencedFor != "", state.FenceVersion
	}
	results := p.repeatInspection(ctx)
	for index, result := range results {
		switch report := result.Value; {
		case report == nil:
		case report.HasCluster:
			return fmt.Errorf("the cluster still serves, as node %d has just seen; omit --accept-loss for a switch that loses nothing", result.ID)
		case p.Cluster != nil && !isFenced && report.LagSeconds > maxPlannedLag.Seconds():
			results[index].Err = fmt.Errorf("node %d: it is %.1f s behind, expected at most %v", result.ID, report.LagSeconds, maxPlannedLag)
		}
	}
	if err := p.keepParticipants("are ready", results); err != nil {
		return err
	}
	p.inspections = p.participants
	err := p.checkPeerLinks()
	if err != nil && p.Cluster == nil {
		// Nothing serves that the promotion could end, and the new cluster starts once the ports are open.
		p.Report(fmt.Sprintf("Warning: %v", err))
		return nil
	}
	return err
}

// checkPeerLinks fails unless one participant could lead a majority of them.
func (p *promoter) checkPeerLinks() error {
	failuresByID := map[ledger.NodeID]map[ledger.NodeID]string{}
	for _, inspection := range p.inspections {
		failuresByID[inspection.ID] = inspection.Value.PeerFailures
	}
	var failures error
	for _, leader := range p.participants {
		linkedCount := 0
		for _, follower := range p.participants {
			if failure := failuresByID[leader.ID][follower.ID]; failure != "" {
				failures = errors.Join(failures, fmt.Errorf("node %d does not reach the peer port of node %d: %.300q", leader.ID, follower.ID, failure))
			} else if failuresByID[follower.ID][leader.ID] == "" {
				linkedCount++
			}
		}
		if linkedCount >= cluster.GetMajority(len(p.members)) {
			return nil
		}
	}
	return errors.Join(errors.New("no majority of the standby's nodes is connected by their peer ports, so they could not form a cluster"), failures)
}

// checkRightToSucceed admits only the oldest standby, also to a planned switch. A fence does not
// restrain an older standby that is cut off: that one may already be promoted, or be promoted later.
func (p *promoter) checkRightToSucceed(settings succession.Settings) error {
	if p.AreOtherStandbysStopped || settings.IsOldestStandby(settings.SelectStandbyAddresses(p.result.LedgerID, p.listAddresses())) {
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

// checkTruncations fails if damage has taken records after lastKept from a participant, and a node that takes no part may have them.
func (p *promoter) checkTruncations(lastKept ledger.Version) error {
	for _, participant := range p.participants {
		// The nodes of a planned switch have reached the fence.
		if p.result.IsPlanned || !participant.Value.Truncation.MayExceed(lastKept) {
			continue
		}
		loss := fmt.Sprintf("damage has truncated the ledger of node %d, which may have had records after the last kept version %d", participant.ID, lastKept)
		if len(p.participants) < len(p.members) {
			return fmt.Errorf("%s; start every node of the standby or, if the others are lost, delete %s in that node's data directory to give up those records", loss, standby.TruncationFileName)
		}
		p.result.Warnings = append(p.result.Warnings, loss)
	}
	return nil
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

func (p *promoter) buildPromotion() (*standby.Promotion, error) {
	report, followed := p.participants[0].Value, p.settings.Followed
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
	if len(report.Succession.SelectStandbyAddresses(p.result.LedgerID, p.listAddresses())) == 0 {
		p.result.Warnings = append(p.result.Warnings, "this standby is not registered, so neither the old nodes nor the clients ask it; stop the old nodes, or send each the statement")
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
	statement, inherited := p.signSuccession(succession.NewStatement(followed.LedgerID, &genesis, p.listAddresses()), report)
	settings := standby.SystemWrite{Key: []byte(succession.SettingsKey), Value: inherited.Encode()}
	promotion := &standby.Promotion{Genesis: &genesis, Statement: statement, StateID: report.StateID, Transactions: append(report.Revocations, []standby.SystemWrite{settings})}
	for _, participant := range p.participants {
		promotion.MarkIDs = append(promotion.MarkIDs, participant.Value.MarkID)
	}
	_, _ = rand.Read(promotion.SaltSeed[:]) // It never returns an error.
	p.result.LastKeptID, p.result.LastKeptTime, p.result.KeyCount = parent.TransactionID, report.Time.GetTime().UTC(), parent.KeyCount
	p.result.LaterPrincipals = append([]continuation.PrincipalChange{}, report.LaterPrincipals...)
	p.result.LaterSettings = append([]continuation.SettingChange{}, report.LaterSettings...)
	return promotion, nil
}

// undoPreparation leaves the fence and the holds to a run that has taken over, since that may rely on them.
func (p *promoter) undoPreparation(ctx context.Context, cause error) error {
	if errors.Is(cause, succession.ErrPreempted) {
		return errors.New("this run promoted nothing; if the other one does not complete either, repeat it, or run `ledgerkv standby cancel`")
	}
	if err := p.resumeNodes(ctx, true); err != nil {
		return fmt.Errorf("this run promoted nothing, but a fence or a hold may remain; repeat it, or run `ledgerkv standby cancel`: %w", err)
	}
	p.Report("Nothing was promoted, and no fence remains.")
	return nil
}

// deliverPromotion returns once a node of the new cluster serves.
func (p *promoter) deliverPromotion(ctx context.Context, decided *decision) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	if p.Cluster != nil {
		requests.Go(func() { p.Cluster.announceSuccessor(ctx, decided.Promotion.Statement, time.Second) })
	}
	// A node that is down must not delay the wait for the others. The request has no ballot, so a node of release 0.3.0 takes it too, once it lacks the mark IDs.
	var results []NodeResult[standby.Report]
	requests.Go(func() {
		results = p.executeStep(ctx, p.Key, p.members, standby.StepCommit, &standby.StepRequest{Promotion: decided.Promotion, HasMajority: true}, queryTimeout)
		withoutMarks := *decided.Promotion
		withoutMarks.MarkIDs = nil
		for index, result := range results {
			if getStatusCode(result.Err) == http.StatusBadRequest {
				results[index] = p.executeStep(ctx, p.Key, p.members[index:index+1], standby.StepCommit, &standby.StepRequest{Promotion: &withoutMarks, HasMajority: true}, queryTimeout)[0]
			}
		}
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
			} else if getStatusCode(failure) != 0 {
				p.deliveryFailures = append(p.deliveryFailures, failure.Error())
			}
		}
	}
	if err != nil {
		return err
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
