package simulation

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// Filter selects messages. A Rule applies to those that pass all of its filters.
type Filter func(*Message) bool

// From selects the messages that one of nodes sends.
func From(nodes ...*Node) Filter {
	return func(message *Message) bool { return containsID(nodes, message.From) }
}

// To selects the messages to one of nodes.
func To(nodes ...*Node) Filter {
	return func(message *Message) bool { return containsID(nodes, message.To) }
}

// Across selects the messages between side and the other nodes, in both directions.
func Across(side ...*Node) Filter {
	return func(message *Message) bool { return containsID(side, message.From) != containsID(side, message.To) }
}

// OfKind selects messages by kind.
func OfKind(kinds ...cluster.MessageKind) Filter {
	return func(message *Message) bool { return slices.Contains(kinds, message.Kind) }
}

// OfType selects Raft messages by type.
func OfType(types ...raftpb.MessageType) Filter {
	return func(message *Message) bool {
		return message.Raft != nil && slices.Contains(types, message.Raft.GetType())
	}
}

// WithEntries selects the Raft messages that carry log entries.
func WithEntries() Filter {
	return func(message *Message) bool {
		return message.Raft.GetType() == raftpb.MsgApp && len(message.Raft.GetEntries()) > 0
	}
}

type ruleAction uint8

const (
	watchAction ruleAction = iota
	dropAction
	holdAction
)

// Rule acts on messages when they are sent, until it is removed. Every matching
// watch sees a message, and the oldest other matching Rule takes it.
type Rule struct {
	// Matched holds the messages that the Rule has seen, dropped or held.
	Matched []*Message

	network *network
	action  ruleAction
	filters []Filter
	held    []*Message
	onMatch func(*Message)
}

// DropMessages loses the selected messages.
func (c *Cluster) DropMessages(filters ...Filter) *Rule {
	return c.network.addRule(dropAction, filters)
}

// HoldMessages keeps the selected messages in flight, also past the end of their sender.
func (c *Cluster) HoldMessages(filters ...Filter) *Rule {
	return c.network.addRule(holdAction, filters)
}

// WatchMessages only records the selected messages.
func (c *Cluster) WatchMessages(filters ...Filter) *Rule {
	return c.network.addRule(watchAction, filters)
}

// IsolateNodes loses all messages between side and the other nodes.
func (c *Cluster) IsolateNodes(side ...*Node) *Rule {
	return c.DropMessages(Across(side...))
}

func (n *network) addRule(action ruleAction, filters []Filter) *Rule {
	rule := &Rule{network: n, action: action, filters: filters}
	n.rules = append(n.rules, rule)
	return rule
}

// applyRules reports whether a Rule dropped or holds message.
func (n *network) applyRules(message *Message) (isTaken bool) {
	for _, rule := range n.rules {
		if isTaken && rule.action != watchAction || !rule.matchesMessage(message) {
			continue
		}
		rule.Matched = append(rule.Matched, message)
		switch rule.action {
		case dropAction:
			n.cluster.trace("drop %v", message)
			n.acknowledgeLoss(message)
			isTaken = true
		case holdAction:
			n.cluster.trace("hold %v", message)
			rule.held, isTaken = append(rule.held, message), true
		case watchAction:
			if rule.onMatch != nil {
				n.cluster.timeline.scheduleStep(0, func() { rule.onMatch(message) })
			}
		}
	}
	return isTaken
}

func (r *Rule) matchesMessage(message *Message) bool {
	return !slices.ContainsFunc(r.filters, func(filter Filter) bool { return !filter(message) })
}

func (r *Rule) matchesLink(from, to *Node) bool {
	return from != to && r.matchesMessage(&Message{From: from.ID, To: to.ID})
}

// HasMatched reports whether any message has matched. It suits RunUntil.
func (r *Rule) HasMatched() bool {
	return len(r.Matched) > 0
}

// ReleaseMessages sends the held messages on, in order and past every Rule. The Rule stays.
func (r *Rule) ReleaseMessages() {
	for _, message := range r.held {
		r.network.transmitMessage(message)
	}
	r.held = nil
}

// StopMatching lets new messages pass. The held ones wait for ReleaseMessages or Remove.
func (r *Rule) StopMatching() {
	r.filters = []Filter{func(*Message) bool { return false }}
}

// Remove ends the Rule and releases its messages. The ends of a link that it
// had cut see a new connection.
func (r *Rule) Remove() {
	n := r.network
	index := slices.Index(n.rules, r)
	if index < 0 {
		return
	}
	n.rules = slices.Delete(n.rules, index, index+1)
	r.ReleaseMessages()
	for _, from := range n.cluster.Nodes {
		for _, to := range n.cluster.Nodes {
			if r.action == dropAction && r.matchesLink(from, to) {
				n.reportConnect(from, to)
			}
		}
	}
}

// ElectLeader waits until node leads, by dropping what other nodes send as
// leaders or candidates. Its log must be able to win a majority that it reaches.
// It returns in the step of the election, before the node is ready.
func (c *Cluster) ElectLeader(node *Node) {
	c.reporter.Helper()
	rule := c.DropMessages(From(c.GetOtherNodes(node)...),
		OfType(raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgTimeoutNow))
	c.RunUntil(node.String()+" leads", func() bool { return c.GetLeader() == node })
	rule.Remove()
}

// WaitUntilReady waits until nodes, by default all, are ready and have applied
// the commit index of the current leader. It returns that leader.
func (c *Cluster) WaitUntilReady(nodes ...*Node) (leader *Node) {
	c.reporter.Helper()
	if len(nodes) == 0 {
		nodes = c.Nodes
	}
	c.RunUntil("the nodes are ready and have applied the commit index", func() bool {
		if leader = c.GetLeader(); leader == nil {
			return false
		}
		expected := &leader.process.status
		return !slices.ContainsFunc(nodes, func(node *Node) bool {
			return !node.IsReady() || node.process.status.Term != expected.Term || node.process.status.Applied != expected.CommitIndex
		})
	})
	return leader
}
