package promotion

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

// decision is a promotion and its description. It is the content of decisionFileName.
type decision struct {
	Result
	Promotion *standby.Promotion `json:"promotion"`
	// IsDecided is set once a node has decided. Release 0.3.0 wrote the file earlier, and without this field.
	IsDecided bool `json:"decided"`
}

// decodeDecision takes the promotion that a node has accepted. A node that only received the decision has no summary.
func (p *promoter) decodeDecision(report *standby.Report) *decision {
	decoded, genesis := &decision{Promotion: report.Promotion, IsDecided: report.Vote.IsDecided}, report.Promotion.Genesis
	if parent := genesis.Parent; json.Unmarshal([]byte(report.Summary), &decoded.Result) != nil {
		decoded.Result = Result{
			LedgerID: genesis.LedgerID, PredecessorID: p.GetFollowedLedgerID(), IsPlanned: parent.IsComplete, KeyCount: parent.KeyCount,
			LastKeptID: parent.TransactionID, LastKeptTime: genesis.CreatedAt.GetTime().UTC(), LastSeenID: parent.TransactionID,
			LaterPrincipals: []continuation.PrincipalChange{}, LaterSettings: []continuation.SettingChange{},
			Warnings: []string{"this node has no list of the lost transactions and their changes"},
		}
	}
	return decoded
}

func (s *Standby) readDecisionFile() (*decision, error) {
	var recorded decision
	content, err := os.ReadFile(s.getDecisionPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(content, &recorded)
	}
	if err == nil && (recorded.Promotion == nil || recorded.Promotion.Genesis == nil || recorded.Promotion.Genesis.Parent == nil) {
		err = errors.New("it has no promotion")
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.getDecisionPath(), err)
	}
	return &recorded, nil
}

func (s *Standby) writeDecisionFile(decided *decision) error {
	content, err := json.MarshalIndent(decided, "", "  ")
	if err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, s.getDecisionPath(), content)
}

// sendStep adds the protocol and the ballot to request. It verifies each promotion in the answers.
func (p *promoter) sendStep(ctx context.Context, members []config.Member, step standby.Step, request standby.StepRequest, timeout time.Duration) []NodeResult[standby.Report] {
	request.Protocol, request.Ballot = standby.Protocol, p.ballot
	results := p.executeStep(ctx, p.Key, members, step, &request, timeout)
	for index, result := range results {
		if report := result.Value; report != nil && (report.Vote.Statement != "" || report.Vote.IsDecided) {
			err := errors.New("it has no promotion")
			if report.Promotion != nil {
				err = report.Promotion.Verify(report.PublicKey, p.settings.Followed, p.settings.Successor)
			}
			if err != nil {
				results[index].Value, results[index].Err = nil, fmt.Errorf("the vote of node %d: %w", result.ID, err)
			}
		}
	}
	return results
}

// findDecision changes nothing. It returns the promotion that a node has decided or, if there is none, sets p.voters.
func (p *promoter) findDecision(ctx context.Context) (*decision, error) {
	recorded, err := p.readDecisionFile()
	if err != nil || recorded != nil && recorded.IsDecided {
		return recorded, err
	}
	// Release 0.3.0 wrote trust.json once the promotion had served.
	if served, err := config.LoadGenesis(p.directory); err == nil && recorded != nil && served.ComputeHash() == recorded.Promotion.Genesis.ComputeHash() {
		recorded.IsDecided = true
		return recorded, nil
	}
	p.voters = p.sendStep(ctx, p.members, standby.StepQuery, standby.StepRequest{}, queryTimeout)
	var refusal error
	for _, result := range p.voters {
		switch status := getStatusCode(result.Err); {
		case result.Err == nil && result.Value.Vote.IsDecided:
			return p.decodeDecision(result.Value), nil
		case status == http.StatusBadRequest:
			refusal = fmt.Errorf("node %d runs release 0.3.0; restart each node of the standby with the ledgerkv of this command, and repeat it", result.ID)
		case status != http.StatusNotFound:
		// A node that release 0.3.0 has promoted has no vote, so its statement must confirm the file.
		case recorded != nil && p.hasStatement(ctx, result.Member, recorded.Promotion.Statement):
			recorded.IsDecided = true
			return recorded, nil
		default:
			if status := p.listStatuses(ctx, []config.Member{result.Member})[0]; status.Err == nil || recorded != nil {
				refusal = fmt.Errorf("node %d is already promoted, by release 0.3.0 or with another succession key; once it has started, "+
					"repeat the command with that key, in the copy of the standby's directory that has its %s", result.ID, decisionFileName)
			}
		}
	}
	if published := p.findPublishedPromotion(recorded); published != nil {
		return published, nil
	}
	p.recorded = recorded
	if p.hasTrustFile() {
		p.voters, refusal = nil, fmt.Errorf("%s shows that this standby was promoted, but neither %s nor a node that answers has that promotion; start a promoted node, and repeat this command",
			config.GetTrustPath(p.directory), decisionFileName)
	}
	return nil, refusal
}

// findPublishedPromotion returns the promotion whose statement a voter has learned, or nil. Only a node that has decided publishes one.
// The candidates are the accepted promotions and recorded, which may be nil.
func (p *promoter) findPublishedPromotion(recorded *decision) *decision {
	var candidates []*decision
	var genesisHashes []string
	for _, voter := range p.voters {
		if voter.Err == nil && voter.Value.Vote.Statement != "" {
			candidates = append(candidates, p.decodeDecision(voter.Value))
		}
		if voter.Err == nil && voter.Value.Successor != nil {
			genesisHashes = append(genesisHashes, voter.Value.Successor.GenesisHash)
		}
	}
	for _, candidate := range append(candidates, recorded) {
		if candidate != nil && slices.Contains(genesisHashes, candidate.Promotion.Genesis.ComputeHash().String()) {
			candidate.IsDecided = true
			return candidate
		}
	}
	return nil
}

func (p *promoter) hasStatement(ctx context.Context, member config.Member, expected succession.SignedStatement) bool {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var list succession.StatementList
	return exchangeJSON(ctx, p.nodes, p.scheme+member.ClientAddress+succession.StatementsPath, nil, nil, &list) == nil && slices.Contains(list.Statements, expected)
}

// collectPromises selects the ballot of this run, and replaces p.voters by the nodes that have promised it. It fails unless those are a majority.
func (p *promoter) collectPromises(ctx context.Context) (err error) {
	var highest succession.Ballot
	p.voters, _ = p.selectMajority("answered", p.voters) // A minority, too, must end the steps of earlier runs.
	for _, voter := range p.voters {
		highest = max(highest, voter.Value.Vote.Promised)
	}
	p.ballot = highest.GetNextBallot(rand.Uint32())
	p.voters, err = p.selectMajority("have admitted this run", p.sendStep(ctx, listMembers(p.voters), standby.StepPromise, standby.StepRequest{}, stepTimeout))
	return err
}

// findProposal returns the promotion that a majority may have accepted, or nil. isBinding is that of succession.FindStatement.
// An earlier switch is continued even if it could be withdrawn, as long as a majority has its state, since the cluster may be gone by now.
func (p *promoter) findProposal() (_ *decision, isBinding bool) {
	var votes []succession.Vote
	for _, voter := range p.voters {
		vote := voter.Value.Vote
		// Release 0.3.0 made a node a member on its own acceptance, so a silent one may have the recorded promotion.
		// A node that is still held with its state counts as having accepted it, under a ballot below all others.
		if p.recorded != nil && len(p.voters) < len(p.members) && vote.Accepted == 0 && voter.Value.StateID == p.recorded.Promotion.StateID {
			vote.Statement = p.recorded.Promotion.Statement
		}
		votes = append(votes, vote)
	}
	statement, isBinding := succession.FindStatement(votes, len(p.members))
	if statement == "" {
		return nil, false
	}
	proposal := p.recorded
	if index := slices.IndexFunc(p.voters, func(voter NodeResult[standby.Report]) bool { return voter.Value.Vote.Statement == statement }); index >= 0 {
		proposal = p.decodeDecision(p.voters[index].Value)
	}
	preparedCount := 0
	for _, voter := range p.voters {
		if voter.Value.StateID == proposal.Promotion.StateID {
			preparedCount++
		}
	}
	if !isBinding && (!proposal.IsPlanned || preparedCount < cluster.GetMajority(len(p.members))) {
		return nil, false
	}
	return proposal, isBinding
}

// checkContinuation refuses to advance the promotion of an earlier run if that would lose writes against the terms of this one.
func (p *promoter) checkContinuation(ctx context.Context, earlier *decision) error {
	switch {
	case p.Cluster == nil:
	case !earlier.IsPlanned && earlier.IsDecided:
		return fmt.Errorf("the standby was promoted with --accept-loss, and has lost each write after %s; give that flag to complete the promotion", earlier.LastKeptID)
	case !earlier.IsPlanned:
		return fmt.Errorf("a node that is down may have completed an earlier promotion with --accept-loss, which loses each write after %s; "+
			"start every node of the standby, and repeat this command", earlier.LastKeptID)
	case !earlier.IsDecided:
		// The fence was final, so a cluster that is gone has confirmed nothing later.
		state, err := p.Cluster.GetState(ctx)
		// A cluster that has stopped for this very successor names it in its refusal.
		isSuperseded := getStatusCode(err) == http.StatusMisdirectedRequest && strings.Contains(err.Error(), earlier.LedgerID)
		if isClusterRefusal(err) && !isSuperseded {
			return fmt.Errorf("the cluster has refused to show whether the fence of an earlier switch is still in force; correct the credentials or endpoints, "+
				"or give --accept-loss if the cluster is lost: %w", err)
		} else if err == nil && (state.FencedFor != earlier.LedgerID || state.FinalVersion == 0 || state.FinalVersion > earlier.LastKeptID.Version) {
			return errors.New("`ledgerkv standby remove` has lifted the fence of an earlier switch, which would now lose writes; start every node of the standby, and run `ledgerkv standby cancel`")
		}
	}
	return nil
}

// isClusterRefusal reports whether err is an answer that says nothing about the cluster's state, which may therefore serve.
func isClusterRefusal(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	operation, isNetworkError := errors.AsType[*net.OpError](err)
	// Package tls reports the alert of the server as a "remote error".
	return getStatusCode(err)/100 == 4 || isUntrusted || errors.Is(err, http.ErrSchemeMismatch) || isNetworkError && operation.Op == "remote error"
}

// checkForgottenPromotion fails if the silent nodes and those whose vote may be an older copy are a majority, which could have served.
// If every node answers, one of such a majority would have reported its decision, since only a minority of the disks may be old or empty.
func (p *promoter) checkForgottenPromotion(ctx context.Context) error {
	var doubtfulIDs []ledger.NodeID
	for _, voter := range p.voters {
		if voter.Value.MayHaveBeenMember {
			doubtfulIDs = append(doubtfulIDs, voter.ID)
		}
	}
	silentCount := len(p.members) - len(p.voters)
	if p.HasNeverServed || silentCount == 0 || silentCount+len(doubtfulIDs) < cluster.GetMajority(len(p.members)) {
		return nil
	}
	if p.Cluster != nil {
		// A cluster that serves without a final fence knows of no successor.
		if state, err := p.Cluster.GetState(ctx); err == nil && state.FinalVersion == 0 {
			return nil
		}
	}
	return fmt.Errorf("nodes %v have not seen the cluster serve since they last started, so their disks may lack an earlier promotion that a silent node knows; "+
		"start every node of the standby, or give --confirm-never-served if ledger %s has never served", doubtfulIDs, p.result.LedgerID)
}

// decidePromotion returns once a node has decided a promotion: that of an earlier run, if it must or can be continued, and otherwise a new one.
func (p *promoter) decidePromotion(ctx context.Context) (*decision, error) {
	if err := p.keepParticipants("answered", p.voters); err != nil {
		if p.Cluster == nil && slices.ContainsFunc(p.voters, func(voter NodeResult[standby.Report]) bool { return getStatusCode(voter.Err) == http.StatusForbidden }) {
			err = fmt.Errorf("%w\nif the standby has missed `standby set-key`, give the former key as --succession-key, and this one as --newer-succession-key", err)
		}
		return nil, err
	}
	// The checks precede the ballot, so that a run that is refused disturbs no other.
	p.voters = p.participants
	if err := p.checkForgottenPromotion(ctx); err != nil {
		return nil, err
	}
	expected, _ := p.findProposal()
	if expected == nil || !expected.IsPlanned {
		if expected != nil && p.Cluster != nil {
			return nil, p.checkContinuation(ctx, expected)
		} else if err := p.inspectNodes(ctx); err != nil {
			return nil, err
		}
	}
	if err := p.collectPromises(ctx); err != nil {
		return nil, err
	}
	proposal, _ := p.findProposal()
	var err error
	switch {
	case proposal != nil && (proposal.IsPlanned || expected == nil || !expected.IsPlanned):
		if p.participants, err = p.voters, p.checkContinuation(ctx, proposal); err == nil {
			p.Report("Continuing the promotion of an earlier run.")
		}
	case expected != nil && expected.IsPlanned:
		err = errors.New("another run has withdrawn the switch that this one was to continue; repeat this command")
	default:
		proposal, err = p.preparePromotion(ctx)
	}
	if err != nil {
		return nil, err
	}
	return proposal, p.commitPromotion(ctx, proposal)
}

// commitPromotion has a majority accept proposal, and then has those nodes decide it.
func (p *promoter) commitPromotion(ctx context.Context, proposal *decision) error {
	summary, err := json.Marshal(proposal.Result)
	if err != nil {
		return err
	}
	request := standby.StepRequest{Promotion: proposal.Promotion, Summary: string(summary)}
	accepted, err := p.selectMajority("have accepted the promotion", p.sendStep(ctx, p.listParticipants(), standby.StepCommit, request, queryTimeout))
	if err == nil {
		request.HasMajority = true
		for _, result := range p.sendStep(ctx, listMembers(accepted), standby.StepCommit, request, queryTimeout) {
			proposal.IsDecided, err = proposal.IsDecided || result.Err == nil, errors.Join(err, result.Err)
		}
	}
	if !proposal.IsDecided && proposal.IsPlanned {
		return fmt.Errorf("the promotion is incomplete, and the fence is final; repeat this command: %w", err)
	} else if !proposal.IsDecided {
		return fmt.Errorf("the promotion is incomplete; repeat this command, or run `ledgerkv standby cancel`: %w", err)
	}
	return nil
}

// Cancel ends a promotion that no node has decided. options.Cluster is nil if no fence needs lifting.
func (s *Standby) Cancel(ctx context.Context, options Options) error {
	p := &promoter{Standby: s, Options: options}
	decided, refusal := p.findDecision(ctx)
	if decided != nil {
		return errors.New("the promotion is decided, and cannot be undone; complete it with `ledgerkv standby promote`")
	} else if refusal != nil && p.voters == nil {
		return refusal
	}
	// A final fence refuses the cancellation before its ballot can disturb the switch. The second lift, after that ballot, covers each run that it overtakes.
	var failures error
	if p.Cluster != nil {
		if failures = p.Cluster.liftFence(ctx, succession.FenceChange{SuccessorID: p.settings.Successor.LedgerID}); getStatusCode(failures) == http.StatusConflict {
			return failures
		} else if failures != nil {
			p.Cluster = nil
		}
	}
	if refusal != nil {
		return errors.Join(refusal, failures)
	}
	for _, voter := range p.voters {
		if voter.Err != nil {
			failures = errors.Join(failures, fmt.Errorf("a standby node may still be held: %w", voter.Err))
		}
	}
	withdraws := p.collectPromises(ctx) == nil
	if _, isBinding := p.findProposal(); isBinding {
		return errors.Join(errors.New("a node that is down may have completed the promotion; start it and repeat this command, or complete the promotion with `ledgerkv standby promote`"), failures)
	}
	if failures == nil && len(p.voters) < len(p.members) {
		failures = errors.New("a standby node may still be held, or another run has taken over; repeat this command")
	}
	return errors.Join(p.resumeNodes(ctx, withdraws), failures)
}

// resumeNodes lets the cluster serve, and then p.voters follow it. It changes nothing if the fence is final. Until then no node has accepted a planned switch.
func (p *promoter) resumeNodes(ctx context.Context, withdraws bool) (failures error) {
	if p.Cluster != nil {
		failures = p.Cluster.liftFence(ctx, succession.FenceChange{SuccessorID: p.settings.Successor.LedgerID})
		if getStatusCode(failures) == http.StatusConflict {
			return failures
		}
	}
	for _, result := range p.sendStep(ctx, listMembers(p.voters), standby.StepResume, standby.StepRequest{Withdraws: withdraws}, stepTimeout) {
		if result.Err != nil {
			failures = errors.Join(failures, fmt.Errorf("a standby node may still be held: %w", result.Err))
		}
	}
	return failures
}
