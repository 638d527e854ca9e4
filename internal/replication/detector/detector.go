// Package detector is the failure detector. It decides when a leader is silent, when a leader
// has lost its majority, which route requests take to the leader, and when this node is too slow
// to lead or to serve. Its timeouts follow the load and the delays that it observes.
//
// Invariant: no result affects safety. Each one only starts an election or a leadership transfer,
// drops or redirects a message, or refuses a request.
//
// A Detector belongs to the replica's loop and reads no clock. journal/decisions/96-failure-detector.md has the figures.
package detector

import (
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/ledger"
)

// Options configures a Detector.
type Options struct {
	NodeID ledger.NodeID
	// Send must not block. It and GetPeerBuild are called from any goroutine.
	Send func(peerID ledger.NodeID, streamType cluster.StreamType, message []byte) bool
	// GetPeerBuild returns the zero Build for a peer that is not connected.
	GetPeerBuild func(ledger.NodeID) cluster.Build
	// GetLinkEstimate describes the link to a peer.
	GetLinkEstimate func(peerID ledger.NodeID, now time.Time) linkmeter.Estimate
	// GetCPUTime returns the CPU time that this process has used.
	GetCPUTime func() time.Duration
	// ProcessorCount is the number of cores that this process may use.
	ProcessorCount int
	// MaxContactInterval, unless 0, replaces the contact interval of an idle cluster. The simulator
	// uses it to get the timing of a busy cluster without its load.
	MaxContactInterval time.Duration
}

// Report is the part of a detector's state that travels with each Raft message.
type Report struct {
	// Interval is the longest time that the sender leaves between two messages.
	Interval time.Duration
	// CommitLatency and FalseAlarm are meaningful from a leader.
	CommitLatency time.Duration
	// FalseAlarm is the longest recent silence of a leader that was replaced although it had only stalled.
	FalseAlarm time.Duration
	Flags      Flags
}

// Flags is a set of conditions of a node.
type Flags uint8

// The flags.
const (
	// FlagDelayed marks a node whose loop often runs late, or whose writes are slow.
	FlagDelayed Flags = 1 << iota
	// FlagLacksQuorum marks a leader that receives no messages from a majority.
	FlagLacksQuorum
	// FlagHealthyMajority marks a leader of which a majority is responsive and not delayed.
	FlagHealthyMajority
	// FlagResigned marks a leader that may be too slow even to complete a leadership transfer. Its followers suspect it at once.
	FlagResigned
	// FlagStalledDisk marks a leader that has started a transfer because of a stall.
	FlagStalledDisk
	// FlagUncommittedTerm marks a leader that has committed nothing in its term.
	FlagUncommittedTerm
	// FlagHoldsWrites marks a node whose clients wait for the leader's answer to a write.
	FlagHoldsWrites
	// Release 0.2.0 uses the next bit, which this release ignores.
)

// RequestsElection reports whether the sender is a leader that should be replaced.
func (r Report) RequestsElection() bool {
	return r.Flags&(FlagLacksQuorum|FlagResigned) != 0
}

// Detector is one node's view of its peers and of itself.
type Detector struct {
	options Options
	round   round

	isVoter  bool
	majority int
	peers    []*peer

	term ledger.Term
	// leaderID is 0 while this node knows no leader.
	leaderID       ledger.NodeID
	pacer          intervalPacer
	commitLatency  time.Duration
	latencyHistory latencyHistory
	holdsWrites    bool
	resignedUntil  time.Time
	bulkProposedAt time.Time
	diskBackoff    stalledDiskBackoff
	// FlagResigned is not reported before resignedFrom.
	resignedFrom time.Time

	leader leaderMonitor
	quorum quorumMonitor
	stalls stallMeter
	// negligibleDelay is the delay of a round that clients hardly notice.
	negligibleDelay time.Duration
	router          router
	links           linkSummary
	writes          writeMonitor
	throughput      leaderThroughput
	requestLink     requestLinkSample
}

type peer struct {
	id      ledger.NodeID
	isVoter bool
	sentAt  time.Time
	// link and flags are maintained while this node leads.
	link  linkMonitor
	flags Flags
	// sampledBytes had been delivered at the last sample of the SaturationMonitor.
	sampledBytes uint64
	// requestBytesPerSecond is the follower's last SampleQueuedRequestRate.
	requestBytesPerSecond uint64
	probe                 pathProbe
	// lastQueryAt outlives a probe.
	lastQueryAt time.Time
	estimate    linkmeter.Estimate
	writes      peerWrites
}

// New returns the detector of a node that knows no leader. SetMembership must follow.
func New(options Options, now time.Time) *Detector {
	d := &Detector{options: options, round: round{now: now}, pacer: newIntervalPacer(options.MaxContactInterval), stalls: newStallMeter(now)}
	d.router.detector = d
	return d
}

// SetMembership replaces the peers, and keeps what is known of those that remain.
func (d *Detector) SetMembership(membership *ledger.Membership) {
	var peers []*peer
	for _, node := range membership.Nodes {
		if node.ID == d.options.NodeID {
			continue
		}
		member := d.findPeer(node.ID)
		if member == nil {
			member = &peer{id: node.ID, link: linkMonitor{omitsMargin: true}}
		}
		member.isVoter = !node.IsLearner
		peers = append(peers, member)
	}
	d.peers, d.isVoter = peers, membership.IsVoter(d.options.NodeID)
	d.majority = cluster.GetMajority(len(membership.GetVoterIDs()))
}

func (d *Detector) findPeer(id ledger.NodeID) *peer {
	if index := slices.IndexFunc(d.peers, func(member *peer) bool { return member.id == id }); index >= 0 {
		return d.peers[index]
	}
	return nil
}

// isMajority reports whether the selected peers, with this node if includesSelf, are a majority of the voters.
func (d *Detector) isMajority(includesSelf bool, isSelected func(*peer) bool) bool {
	voterCount := 0
	if includesSelf && d.isVoter {
		voterCount++
	}
	for _, member := range d.peers {
		if member.isVoter && isSelected(member) {
			voterCount++
		}
	}
	return voterCount >= d.majority
}

// StartRound starts a round of the loop, which was due delay before now.
func (d *Detector) StartRound(now time.Time, delay time.Duration) {
	d.round = round{now: now, delay: delay}
	d.updateLinks()
	if !d.pacer.needsKeepAlives() {
		// The loop's timers are too sparse to sample its delays.
		d.stalls = newStallMeter(now)
		return
	}
	if delay >= minStallDuration {
		d.leader.ownStallAt = now
	}
	// Starvation of a leader raises the commit latency, which must not hide it.
	if d.stalls.runWindowCount == 0 {
		d.negligibleDelay = d.commitLatency
	}
	if delay < d.negligibleDelay {
		delay = 0
	}
	d.stalls.recordRound(now, delay, d.options.GetCPUTime)
}

// SetLeader must follow every change of Raft's term or leader.
func (d *Detector) SetLeader(term ledger.Term, leaderID ledger.NodeID) {
	if term == d.term && leaderID == d.leaderID {
		return
	}
	if term != d.term {
		d.requestLink = requestLinkSample{}
	}
	if term != d.term && d.term != 0 {
		d.startTerm()
	}
	d.term, d.leaderID, d.quorum, d.resignedUntil = term, leaderID, quorumMonitor{}, time.Time{}
	d.router.handleLeaderChange()
	if d.isLeading() {
		d.pacer.restartSample(d.round.now)
		for _, member := range d.peers {
			member.link.forgetContact()
			member.flags, member.requestBytesPerSecond = 0, 0
		}
		// A starved predecessor must go on refusing its clients.
		if d.leader.report.Flags&FlagHealthyMajority != 0 {
			d.quorum.undelayedSince = d.round.now.Add(-minHealthyMajorityTime)
		}
	}
}

func (d *Detector) isLeading() bool {
	return d.leaderID == d.options.NodeID
}

// GetReport returns the Report for a message that is sent now.
func (d *Detector) GetReport() Report {
	report := Report{Interval: d.pacer.interval, CommitLatency: d.GetMajorityLatency(), FalseAlarm: d.leader.falseAlarm.getValue(d.round.now)}
	if d.stalls.isDelayed(d.round.now) || d.HasSlowWrites() {
		report.Flags |= FlagDelayed
	}
	if d.quorum.isLost {
		report.Flags |= FlagLacksQuorum
	}
	if !d.round.now.Before(d.resignedFrom) && d.round.now.Before(d.resignedUntil) {
		report.Flags |= FlagResigned
	}
	if d.isLeading() && d.diskBackoff.term == d.term {
		report.Flags |= FlagStalledDisk
	}
	if d.isLeading() && !d.latencyHistory.uncommittedSince.IsZero() {
		report.Flags |= FlagUncommittedTerm
	}
	if d.holdsWrites {
		report.Flags |= FlagHoldsWrites
	}
	if d.quorum.isHealthy {
		report.Flags |= FlagHealthyMajority
	}
	return report
}

// RecordMessage takes a Raft message of any term, after Raft has stepped it.
func (d *Detector) RecordMessage(peerID ledger.NodeID, term ledger.Term, report Report) {
	d.leader.suspicion.recordMessage(peerID, d.round.now)
	if term != d.term {
		return
	}
	if peerID == d.leaderID {
		d.pacer.interval = max(report.Interval, minInterval)
		d.adoptCommitLatency(report)
		d.leader.recordReport(term, report, d.round)
		if report.Flags&FlagStalledDisk != 0 {
			d.RecordStalledDiskTransfer()
		}
	} else if member := d.findPeer(peerID); member != nil && d.isLeading() {
		member.flags = report.Flags
		if report.Interval == 0 {
			report.Interval = d.GetHeartbeatInterval()
		}
		member.link.recordContact(report.Interval, d.getFollowerTimeout(), d.round)
		if d.quorum.isLost {
			d.updateQuorum()
		}
	}
}

// HandleConnect reports a new connection to a peer; earlier messages may be lost.
func (d *Detector) HandleConnect() {
	d.router.queryAt = d.round.now
}

// HandleDisconnect reports that a peer's connection has closed.
func (d *Detector) HandleDisconnect(peerID ledger.NodeID) {
	if member := d.findPeer(peerID); member != nil {
		member.link.forgetContact()
	}
}
