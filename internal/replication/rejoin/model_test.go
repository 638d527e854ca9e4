package rejoin

import (
	"fmt"
	"math/bits"
	"math/rand/v2"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// The model is a minimal Raft around the production RecoveryQuery, LogPositionQuery and Incarnations.
//
// A leader appends one entry, so a log is a set of terms. A request is delivered
// while its sender campaigns or leads, any number of times or never. A vote or
// an acknowledgement can stay in flight. A report arrives with its probe, and
// the recovery query holds it for any length of time. Every step is durable, so a process
// crash with a sync marker equals a node that takes no step. A closed replica is a
// node that only answers probes, and a disk that returns to an earlier host is a reboot.
const (
	maxModelNodes = 5
	genesisLog    = termSet(1 << 1)
)

type (
	termSet           uint8
	nodeSet           uint8
	modelIncarnations [maxModelNodes]uint8
)

func (s termSet) getLastTerm() uint8 { return uint8(bits.Len8(uint8(s)) - 1) }

func (s nodeSet) hasNode(index int) bool { return s&(1<<index) != 0 }

func (m *modelIncarnations) expandToMap() Incarnations {
	incarnations := Incarnations{}
	for index, incarnation := range m {
		if incarnation != 0 {
			incarnations[getNodeID(index)] = Incarnation(incarnation)
		}
	}
	return incarnations
}

func packIncarnations(incarnations Incarnations) (packed modelIncarnations) {
	for nodeID, incarnation := range incarnations {
		packed[nodeID-1] = uint8(incarnation)
	}
	return packed
}

func getNodeID(index int) ledger.NodeID { return ledger.NodeID(index + 1) }

type modelRole uint8

const (
	roleFollower modelRole = iota
	roleCandidate
	roleLeader
	roleRecovering
)

// modelReport is the part of a Report that a RecoveryQuery reads after AddReport.
type modelReport struct {
	received, recovering                    bool
	disk                                    DiskState
	startID, term, minVoteTerm, incarnation uint8
}

type modelRecoveryQuery struct {
	isDiskConfirmed bool
	incarnation     uint8
	reports         [maxModelNodes]modelReport
	// previousStartIDs is 0 for a peer that was not recovering in the previous round.
	previousStartIDs [maxModelNodes]uint8
}

type modelNode struct {
	role              modelRole
	term, minVoteTerm uint8
	votedFor          nodeSet
	log               termSet
	// supporters holds a candidate's votes or a leader's acknowledgements.
	supporters nodeSet
	known      modelIncarnations
	disk       DiskState
	startID    uint8
	// outdated is set from a disk loss until the recovery query completes; see countsAsOutdated.
	outdated bool
	query    modelRecoveryQuery
	// The remaining fields stay zero in a search without reviewers.
	minVoteCoversLoss, hasLostDisk bool
	review                         modelReview
}

// modelResponse is a vote for a candidate or an acknowledgement for a leader.
type modelResponse struct {
	recipientRole           modelRole
	sender, recipient, term uint8
	known                   modelIncarnations
}

type modelState struct {
	nodes [maxModelNodes]modelNode
	// inFlight has a zero term if no response is delayed.
	inFlight     modelResponse
	faultCount   uint8
	electedTerms termSet
	// committedTerms holds the entries that their own leader committed, and
	// leaderLogs the log of each term's leader.
	committedTerms termSet
	leaderLogs     [8]termSet
	hasTwoLeaders  bool
}

// findViolation checks Raft's election safety and leader completeness.
func (s *modelState) findViolation() string {
	if s.hasTwoLeaders {
		return "two leaders in one term"
	}
	for term, log := range s.leaderLogs {
		if missing := s.committedTerms & (1<<term - 1) &^ log; log != 0 && missing != 0 {
			return fmt.Sprintf("leader of term=%d lacks the committed entry of term=%d", term, missing.getLastTerm())
		}
	}
	return ""
}

// rule names a part of the protocol that a search can remove.
type rule string

const (
	ruleMinVotePosition  rule = "floor"
	ruleNoVote           rule = "no vote in the adopted term"
	ruleRelay            rule = "relay"
	ruleDiscount         rule = "discounting"
	ruleDropStale        rule = "dropping stale responses"
	ruleQuorumSize       rule = "quorum size"
	ruleSimultaneous     rule = "simultaneous reports"
	ruleRegistration     rule = "durable registration"
	ruleTrueConfirmation rule = "confirming only a current disk"
	ruleConfirmedQuorum  rule = "a majority for a confirmed disk"

	ruleTrueWaiver rule = "waiving only on a disk without a loss"

	ruleReviewLogEnds      rule = "the peers' log ends in a review"
	ruleReviewSimultaneous rule = "simultaneous reports in a review"
)

type faultKind string

const (
	faultReboot    faultKind = "reboot"
	faultOldDisk   faultKind = "restore the initial disk"
	faultEmptyDisk faultKind = "erase the disk"
)

type model struct {
	bounds
	removedRule rule
	random      *rand.Rand
}

func (m *model) getInitialNode() modelNode {
	node := modelNode{term: 1, log: genesisLog, disk: DiskIntact}
	for index := range m.nodeCount {
		node.known[index] = 1
	}
	return node
}

func (m *model) getInitialState() (state modelState) {
	for index := range m.nodeCount {
		node := &state.nodes[index]
		if *node = m.getInitialNode(); m.initialReplicas.hasNode(index) {
			node.term, node.log = 2, genesisLog|1<<2
			state.electedTerms, state.committedTerms = 1<<2, 1<<2
		}
		if m.initialLeader.hasNode(index) {
			node.role, node.supporters = roleLeader, m.initialLeader
		}
	}
	return state
}

func (m *model) startCampaign(s *modelState, index int, term uint8) bool {
	node := &s.nodes[index]
	if node.role == roleRecovering || term <= node.term || node.isBelowMinVotePosition() {
		return false
	}
	node.role, node.term, node.votedFor, node.supporters = roleCandidate, term, 1<<index, 1<<index
	return true
}

func (m *model) startRecoveryQuery(s *modelState, index int) {
	node := &s.nodes[index]
	node.role, node.supporters, node.query, node.review = roleRecovering, 0, modelRecoveryQuery{}, modelReview{}
	node.startID++
}

// confirmDisk is the operator's statement, at any time and whichever nodes are up.
func (m *model) confirmDisk(node *modelNode) bool {
	node.query.isDiskConfirmed = true
	return node.role == roleRecovering && node.disk == DiskIntact && (!node.outdated || m.removedRule == ruleTrueConfirmation)
}

// waiveMinVotePosition is that statement for a node that has rejoined, at any time and whichever logs are reachable.
func (m *model) waiveMinVotePosition(node *modelNode) bool {
	isEnabled := node.role != roleRecovering && node.isBelowMinVotePosition() && (!node.countsAsOutdated() || m.removedRule == ruleTrueWaiver)
	node.minVoteTerm = node.log.getLastTerm()
	return isEnabled
}

// injectFault refuses a loss that would make a majority of the disks outdated.
func (m *model) injectFault(s *modelState, index int, kind faultKind) bool {
	node := &s.nodes[index]
	if startID := node.startID; kind != faultReboot {
		*node = m.getInitialNode()
		node.startID, node.outdated, node.hasLostDisk = startID, true, m.reviewers|m.waivingNodes != 0
	}
	if kind == faultEmptyDisk {
		node.disk, node.known = DiskLost, modelIncarnations{}
	}
	m.startRecoveryQuery(s, index)
	s.faultCount++
	outdatedCount := 0
	for index := range s.nodes {
		if s.nodes[index].countsAsOutdated() {
			outdatedCount++
		}
	}
	return 2*outdatedCount < m.nodeCount
}

// learnIncarnations mirrors the consensus package's function of that name.
func (m *model) learnIncarnations(s *modelState, index int, other modelIncarnations) {
	node := &s.nodes[index]
	if node.known == other {
		return
	}
	known := node.known.expandToMap()
	for _, raisedID := range known.Merge(other.expandToMap()) {
		switch {
		case raisedID == getNodeID(index):
			m.startRecoveryQuery(s, index)
		case m.removedRule == ruleDiscount:
		case node.role == roleCandidate:
			node.role, node.supporters = roleFollower, 0
		default:
			node.supporters &^= 1 << (raisedID - 1)
		}
	}
	node.known = packIncarnations(known)
}

// receiveEnvelope reports whether a message is between current incarnations.
func (m *model) receiveEnvelope(s *modelState, sender, recipient int, known modelIncarnations) bool {
	node := &s.nodes[recipient]
	if node.role == roleRecovering {
		return false
	}
	learned := known
	if m.removedRule == ruleRelay {
		learned = modelIncarnations{}
		learned[sender] = known[sender]
	}
	m.learnIncarnations(s, recipient, learned)
	isCurrent := known[sender] == node.known[sender] && known[recipient] == node.known[recipient]
	return node.role != roleRecovering && (isCurrent || m.removedRule == ruleDropStale)
}

// deliverRequest delivers a vote request or an append, and returns the positive response, if any.
func (m *model) deliverRequest(s *modelState, senderIndex, recipientIndex int) modelResponse {
	sender, node := &s.nodes[senderIndex], &s.nodes[recipientIndex]
	if !m.receiveEnvelope(s, senderIndex, recipientIndex, sender.known) {
		if node.role != roleRecovering {
			m.receiveEnvelope(s, recipientIndex, senderIndex, node.known)
		}
		return modelResponse{}
	}
	if sender.term < node.term || (sender.role == roleCandidate && sender.log.getLastTerm() < node.minVoteTerm) {
		return modelResponse{}
	}
	if sender.term > node.term {
		node.role, node.term, node.votedFor, node.supporters = roleFollower, sender.term, 0, 0
	}
	switch {
	case sender.role == roleLeader:
		node.role, node.supporters, node.log = roleFollower, 0, sender.log
	case node.votedFor&^(1<<senderIndex) == 0 && sender.log.getLastTerm() >= node.log.getLastTerm():
		node.votedFor = 1 << senderIndex
	default:
		return modelResponse{}
	}
	return modelResponse{recipientRole: sender.role, sender: uint8(recipientIndex), recipient: uint8(senderIndex), term: node.term, known: node.known}
}

func (m *model) deliverResponse(s *modelState, response modelResponse) {
	node := &s.nodes[response.recipient]
	if response.term == 0 || !m.receiveEnvelope(s, int(response.sender), int(response.recipient), response.known) ||
		node.term != response.term || node.role != response.recipientRole {
		return
	}
	node.supporters |= 1 << response.sender
	if bits.OnesCount8(uint8(node.supporters)) < cluster.GetMajority(m.nodeCount) {
		return
	}
	entry := termSet(1) << node.term
	node.supporters = 1 << response.recipient
	if node.role == roleLeader {
		s.committedTerms |= entry
		return
	}
	node.role, node.log = roleLeader, node.log|entry
	s.hasTwoLeaders = s.electedTerms&entry != 0
	s.electedTerms, s.leaderLogs[node.term] = s.electedTerms|entry, node.log
}

func (m *model) getReport(s *modelState, index int) modelReport {
	node := &s.nodes[index]
	report := modelReport{received: true, disk: node.disk, term: node.term, minVoteTerm: max(node.minVoteTerm, node.log.getLastTerm()), incarnation: node.known[index]}
	if node.role == roleRecovering && !node.query.isDiskConfirmed {
		report.recovering, report.startID = true, node.startID
	}
	return report
}

func (r modelReport) expandToReport(index int) Report {
	return Report{Recovering: r.recovering, StartID: uint64(r.startID), Term: ledger.Term(r.term), Metadata: Metadata{
		Disk:               r.disk,
		MinVoteLogPosition: cluster.LogPosition{Term: ledger.Term(r.minVoteTerm)},
		Incarnations:       Incarnations{getNodeID(index): Incarnation(r.incarnation)},
	}}
}

// loadRecoveryQuery rebuilds the production RecoveryQuery of a node.
func (m *model) loadRecoveryQuery(node *modelNode, index int) *RecoveryQuery {
	query := &RecoveryQuery{
		nodeID: getNodeID(index), random: m.random, metadata: &Metadata{Incarnations: node.known.expandToMap()},
		isDiskConfirmed: node.query.isDiskConfirmed,
		probe:           Probe{Incarnation: Incarnation(node.query.incarnation)},
		reports:         map[ledger.NodeID]Report{}, previousReports: map[ledger.NodeID]Report{},
	}
	for peer := range m.nodeCount {
		if peer != index {
			query.peerIDs = append(query.peerIDs, getNodeID(peer))
		}
		if report := node.query.reports[peer]; report.received {
			query.reports[getNodeID(peer)] = report.expandToReport(peer)
		}
		if startID := node.query.previousStartIDs[peer]; startID != 0 {
			query.previousReports[getNodeID(peer)] = Report{StartID: uint64(startID)}
		}
	}
	return query
}

func packRecoveryQuery(query *RecoveryQuery) modelRecoveryQuery {
	packed := modelRecoveryQuery{incarnation: uint8(query.probe.Incarnation), isDiskConfirmed: query.isDiskConfirmed}
	for peerID, report := range query.reports {
		stored := &packed.reports[peerID-1]
		*stored = modelReport{
			received: true, recovering: report.Recovering, disk: report.Disk, startID: uint8(report.StartID),
			term: uint8(report.Term), minVoteTerm: uint8(report.MinVoteLogPosition.Term), incarnation: uint8(report.Incarnations[peerID]),
		}
		if packed.incarnation == 0 {
			// The first phase reads the term only for DiskNew, which the model lacks.
			stored.term, stored.minVoteTerm = 0, 0
		}
	}
	for peerID, report := range query.previousReports {
		packed.previousStartIDs[peerID-1] = uint8(report.StartID)
	}
	return packed
}

// deliverProbe registers incarnation with peer, and reports whether peer answers.
func (m *model) deliverProbe(s *modelState, index, peer int, incarnation uint8) bool {
	if s.nodes[peer].role != roleRecovering && s.nodes[index].known[peer] > s.nodes[peer].known[peer] {
		m.startRecoveryQuery(s, peer)
		return false
	}
	registration := s.nodes[peer].known
	registration[index] = max(registration[index], incarnation)
	if m.removedRule != ruleRegistration && !m.isReadOnly(s, peer) {
		m.learnIncarnations(s, peer, registration)
	}
	return true
}

// exchangeProbe delivers a probe and its report, and advances the recovery query.
func (m *model) exchangeProbe(s *modelState, index, peer int) bool {
	node := &s.nodes[index]
	if stored := node.query.reports[peer]; stored.received && !stored.recovering {
		return false
	}
	if !m.deliverProbe(s, index, peer, node.query.incarnation) {
		return true
	}

	query := m.loadRecoveryQuery(node, index)
	report := m.getReport(s, peer).expandToReport(peer)
	report.Incarnations = s.nodes[peer].known.expandToMap()
	if m.isReadOnly(s, peer) {
		report.Disk = DiskLost
	}
	query.AddReport(getNodeID(peer), report)
	if m.removedRule == ruleSimultaneous {
		query.previousReports = query.reports
	}
	own := m.getReport(s, index).expandToReport(index)
	complete := query.Advance(own, m.removedRule == ruleQuorumSize && query.countCurrentReports() >= query.getToleratedCount() ||
		m.removedRule == ruleConfirmedQuorum && query.isDiskConfirmed)
	node.known, node.query = packIncarnations(query.metadata.Incarnations), packRecoveryQuery(query)
	if m.removedRule == ruleSimultaneous {
		node.query.previousStartIDs = [maxModelNodes]uint8{}
	}
	if !complete {
		return true
	}
	term, minVotePosition := query.GetResult(own)
	node.minVoteCoversLoss = m.reviewers != 0 && new(node.getReviewReport()).IsKnownIncomplete()
	node.role, node.disk, node.outdated, node.query = roleFollower, DiskIntact, false, modelRecoveryQuery{}
	node.term, node.votedFor, node.minVoteTerm = uint8(term), 1<<index, uint8(minVotePosition.Term)
	if m.removedRule == ruleMinVotePosition {
		node.minVoteTerm = 0
	}
	if m.removedRule == ruleNoVote {
		node.votedFor = 0
	}
	return true
}
