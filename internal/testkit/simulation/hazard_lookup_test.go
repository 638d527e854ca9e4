package simulation

import (
	"bytes"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/lookup"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/ledger"
)

// lookupScript is a leaderScript with a follower that reads for its own requests. The checker compares every committed link.
type lookupScript struct {
	*leaderScript
	entry *Node
}

func startLookupScript(t *testing.T, config Config) lookupScript {
	t.Helper()
	s := startLeaderScript(t, config)
	return lookupScript{s, s.GetOtherNodes(s.leader, s.successor)[0]}
}

func newCounterSwap(expected string) transaction.Request {
	return NewRequest("entry", 1, IfValue("counter", expected), Put("counter", "swapped"))
}

// holdPreparedRequest submits request to the entry node, and keeps it in flight with its findings until the rule is removed.
func (s lookupScript) holdPreparedRequest(request transaction.Request) (*Submission, *Rule) {
	s.t.Helper()
	held := s.HoldMessages(From(s.entry), OfKind(cluster.RequestsMessage, cluster.RelayMessage))
	submission := s.entry.SubmitRequests(request)
	s.RunUntil("the entry node has forwarded the request", held.HasMatched)
	s.requireLookups(lookup.Prepared, 1)
	return submission, held
}

func (s lookupScript) requireLookups(outcome lookup.Outcome, expected int) {
	s.t.Helper()
	require.EqualValues(s.t, expected, s.Lookups[outcome].Load(), "the number of %v requests", outcome)
}

// waitUntilFlushed commits through the leader until the stores of nodes have written everything before the call to their tables.
func (s lookupScript) waitUntilFlushed(nodes ...*Node) {
	s.t.Helper()
	index := s.leader.GetStatus().CommitIndex
	for _, node := range nodes {
		for node.GetReplica().GetStore().GetDurableIndex() <= index {
			s.leader.CommitRequests(NewRequest("", 0, Put("filler", "1")))
		}
	}
	s.RunFor(answerWindow)
}

// The key is written between the entry node's read and the leader's evaluation.
func TestH33FindingThatALaterWriteSupersedes(t *testing.T) {
	t.Parallel()
	requests := map[string]struct {
		request  transaction.Request
		expected transaction.ResultCode
	}{
		"condition held":   {newCounterSwap("0"), transaction.ConditionFailed},
		"condition failed": {newCounterSwap("1"), transaction.Committed},
		"link":             {NewRequest("entry", 1, Delete("counter")), transaction.Committed},
	}
	for name, test := range requests {
		for _, location := range []string{"memtable", "frozen memtable", "table", "next leader"} {
			t.Run(name+"/"+location, func(t *testing.T) {
				s := startLookupScript(t, Config{SnapshotInterval: 20})
				submission, held := s.holdPreparedRequest(test.request)
				s.leader.CommitRequests(NewRequest("other", 1, Put("counter", "1")))
				outcome := lookup.Accepted
				switch location {
				case "frozen memtable":
					s.leader.HoldStage(stage.Flush)
					for range 20 {
						s.leader.CommitRequests(NewRequest("", 0, Put("filler", "1")))
					}
				case "table":
					s.waitUntilFlushed(s.leader)
					outcome = lookup.Outdated
				case "next leader":
					s.moveLeadership(s.successor)
				}
				s.RunFor(answerWindow)
				held.Remove()
				s.requireResult(test.expected, submission)
				require.NotZero(t, s.Lookups[outcome].Load(), "the number of %v requests", outcome)
				s.leader.ReleaseStage(stage.Flush)
				s.CheckInvariants()
			})
		}
	}
}

// The entry node applies a write of the key after its read and before it builds the findings.
func TestH33WriteDuringTheLookupsOfTheEntryNode(t *testing.T) {
	t.Parallel()
	s := startLookupScript(t, Config{NetworkLatency: 20 * time.Microsecond, DiskLatency: 50 * time.Microsecond, TaskLatency: 10 * time.Microsecond})
	s.entry.HoldCompletions(stage.Prefetch)
	submission := s.entry.SubmitRequests(newCounterSwap("0"))
	s.RunUntil("the entry node has read", func() bool { return s.entry.CountPendingCompletions(stage.Prefetch) == 1 })
	s.leader.CommitRequests(NewRequest("other", 1, Put("counter", "1")))
	s.entry.ReleaseCompletions(stage.Prefetch)
	s.requireResult(transaction.ConditionFailed, submission)
	s.requireLookups(lookup.Accepted, 1)
	s.CheckInvariants()
}

func TestH33EntryNodeThatLags(t *testing.T) {
	t.Parallel()
	s := startLookupScript(t, Config{})
	s.entry.HoldStage(stage.Apply)
	s.leader.CommitRequests(NewRequest("other", 1, Put("counter", "1"), Put("created", "1")))
	s.RunFor(answerWindow)
	s.requireResult(transaction.ConditionFailed, s.entry.SubmitRequests(NewRequest("entry", 1, IfAbsent("created"), Put("created", "2"))))
	s.requireResult(transaction.Committed, s.entry.SubmitRequests(NewRequest("entry", 2, IfValue("counter", "1"), Put("counter", "2"))))
	s.requireLookups(lookup.Accepted, 2)
	s.entry.ReleaseStage(stage.Apply)
	s.CheckInvariants()
}

// The entry node has applied an entry that the leader has only proposed.
func TestH33EntryNodeAheadOfTheLeader(t *testing.T) {
	t.Parallel()
	s := startLookupScript(t, Config{})
	s.leader.HoldStage(stage.Apply)
	id := s.leader.CommitRequests(NewRequest("other", 1, Put("counter", "1")))
	s.RunUntil("the entry node has applied the write", func() bool { return s.entry.GetStatus().Committed == id })
	s.requireResult(transaction.Committed, s.entry.SubmitRequests(newCounterSwap("1")))
	s.requireLookups(lookup.Accepted, 1)
	s.leader.ReleaseStage(stage.Apply)
	s.CheckInvariants()
}

// F1 across the network: findings reach one leader, whose write of the key is rolled back, and then the next.
func TestH33FindingsAcrossARollback(t *testing.T) {
	t.Parallel()
	s := startLookupScript(t, Config{})
	lostEntries := s.DropMessages(From(s.leader), WithEntries())
	s.acceptRequest(s.leader, NewRequest("other", 1, Put("counter", "rolled back")))
	submission := s.entry.SubmitRequests(newCounterSwap("0"))
	s.requireUnanswered("while the write that refuses it is uncommitted", submission)
	s.requireLookups(lookup.Accepted, 1)

	isolation := s.IsolateNodes(s.leader)
	s.replaceIsolatedLeader()
	s.requireResult(transaction.Committed, submission)
	s.requireLookups(lookup.Prepared, 1)
	require.Greater(t, s.Lookups[lookup.Accepted].Load(), uint64(1), "the next leader read the keys again")
	lostEntries.Remove()
	isolation.Remove()
	s.CheckInvariants()
}

// The entry node has applied another record than the leader under the same term, index and version.
func TestH34DivergedEntryNode(t *testing.T) {
	t.Parallel()
	s := startLookupScript(t, Config{})
	s.entry.HoldStage(stage.Apply)
	entries := s.watchProposals(s.leader, s.entry)
	s.leader.CommitRequests(NewRequest("other", 1, Put("counter", "original")))
	s.waitForDecisions(entries, 1)
	logged := entries.Matched[0].Raft.GetEntries()[0]
	var forged transaction.Batch
	require.NoError(t, forged.Decode(bytes.ReplaceAll(logged.GetData(), []byte("original"), []byte("diverged"))))
	position := cluster.LogPosition{Term: ledger.Term(logged.GetTerm()), Index: cluster.LogIndex(logged.GetIndex())}
	_, err := s.entry.GetReplica().GetStore().ApplyEntry(position, &forged)
	require.NoError(t, err)
	s.RunFor(answerWindow)

	s.requireResult(transaction.ConditionFailed, s.entry.SubmitRequests(newCounterSwap("diverged")))
	s.requireResult(transaction.Committed, s.entry.SubmitRequests(NewRequest("entry", 2, IfValue("counter", "original"), Delete("counter"))))
	s.requireLookups(lookup.Unmatched, 2)
	s.entry.WipeDisk()
	s.entry.StartProcess()
	s.CheckInvariants()
}

func TestH34DamagedTableOfTheEntryNode(t *testing.T) {
	t.Parallel()
	const value = "only in one table"
	s := startLookupScript(t, Config{SnapshotInterval: 20})
	s.leader.CommitRequests(NewRequest("other", 1, Put("counter", value)))
	s.waitUntilFlushed(s.entry)
	disk, directory := s.entry.GetDisk(), path.Join(DataDirectory, datadir.StoreDirectoryName)
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		content, _ := disk.ReadFile(path.Join(directory, name))
		if offset := bytes.Index(content, []byte(value)); offset >= 0 && strings.HasSuffix(name, engine.TableSuffix) {
			require.NoError(t, disk.CorruptByte(path.Join(directory, name), offset))
		}
	}

	// The node stops for the damage at its next use of the store.
	s.entry.HoldStage(stage.Apply)
	s.requireResult(transaction.Committed, s.entry.SubmitRequests(NewRequest("entry", 1, IfExists("counter"), Delete("counter"))))
	require.Error(t, s.entry.GetReplica().GetStore().GetDamage())
	s.requireLookups(lookup.Prepared, 0)
	s.entry.WipeDisk()
	s.entry.StartProcess()
	s.CheckInvariants()
}

func TestH34UntrustedStoreSuppliesNoFindings(t *testing.T) {
	t.Parallel()
	s := startLookupScript(t, Config{})
	s.entry.postAction((*replica.Replica).DistrustStore)
	s.entry.CommitRequests(newCounterSwap("0"))
	s.requireLookups(lookup.Prepared, 0)
	s.requireLookups(lookup.Skipped, 1)
}

// A leader of release 0.2.0 refuses a message with findings, and one can exist until the upgrade is finalized.
func TestFindingsNeedClusterVersion3(t *testing.T) {
	t.Parallel()
	for version, expected := range map[ledger.ClusterVersion]bool{ledger.ClusterVersion2: false, ledger.ClusterVersion3: true} {
		s := startLookupScript(t, Config{ClusterVersion: version})
		sent := s.WatchMessages(From(s.entry), OfKind(cluster.RequestsMessage))
		s.entry.CommitRequests(newCounterSwap("0"))
		requests, err := forward.DecodeRequests(sent.Matched[0].payload[1:])
		require.NoError(t, err)
		require.Equal(t, expected, len(requests[0].Findings) > 0, "whether a request has findings at cluster version %d", version)
	}
}

// The first request waits for the timeout, and no later one waits until a lookup is fast again.
func TestStalledDiskOfAnEntryNodeDelaysOneRequest(t *testing.T) {
	t.Parallel()
	s := startLookupScript(t, Config{})
	measureCommit := func(node *Node) time.Duration {
		startedAt := s.GetTime()
		node.CommitRequests(NewRequest("", 0, Put("counter", fmt.Sprint(startedAt))))
		return s.GetTime().Sub(startedAt)
	}
	const maxUsualDuration, timeout = 3 * time.Millisecond, 4 * time.Millisecond
	s.entry.HoldStage(stage.Prefetch)
	require.Less(t, measureCommit(s.entry), timeout+maxUsualDuration, "the first commit")
	for range 10 {
		require.Less(t, measureCommit(s.entry), maxUsualDuration, "a later commit")
	}
	require.Equal(t, 1, s.entry.CountPendingTasks(stage.Prefetch))
	s.requireLookups(lookup.Skipped, 11)

	s.entry.ReleaseStage(stage.Prefetch)
	s.RunFor(answerWindow)
	measureCommit(s.entry)
	s.requireLookups(lookup.Prepared, 0)
	measureCommit(s.entry)
	s.requireLookups(lookup.Accepted, 1)
	s.CheckInvariants()
}

func TestStoppingNodeAnswersTheRequestsThatWaitForLookups(t *testing.T) {
	t.Parallel()
	s := startLookupScript(t, Config{})
	s.entry.HoldStage(stage.Prefetch)
	submission := s.entry.SubmitRequests(newCounterSwap("0"))
	s.RunUntil("the lookup is queued", func() bool { return s.entry.CountPendingTasks(stage.Prefetch) == 1 })
	s.entry.TerminateProcess()
	s.requireResult(transaction.Unavailable, submission)
}

func TestSeedsAcceptSkipAndRejectFindings(t *testing.T) {
	t.Parallel()
	var isReached [lookup.OutcomeCount]bool
	for seed := uint64(1); !isReached[lookup.Accepted] || !isReached[lookup.Skipped] || !isReached[lookup.Outdated]; seed++ {
		require.Less(t, seed, uint64(100), "the reached outcomes are %v", isReached)
		result, err := RunSeed(seed, nil)
		require.NoError(t, err)
		for outcome := range lookup.OutcomeCount {
			isReached[outcome] = isReached[outcome] || result.Coverage["lookup "+outcome.String()] > 0
		}
	}
}

// A new leader knows the last write of a system key from its own apply, or bounds it by the flush point at which it opened.
func TestNewLeaderRefusesARequestOfAChangedPrincipal(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"applied": false, "flushed": true} {
		t.Run(name, func(t *testing.T) {
			s := startLookupScript(t, Config{SnapshotInterval: 20})
			changeID := s.leader.CommitRequests(NewRequest("admin", 1, Put(string(transaction.GetPrincipalKey("clerk")), "revoked")))
			s.waitUntilFlushed(s.successor)
			if isRestarted {
				s.successor.KillProcess()
				s.successor.StartProcess()
				s.WaitUntilReady()
			} else {
				require.LessOrEqual(t, s.successor.GetReplica().GetStore().GetSystemVersion(), changeID.Version)
			}
			s.moveLeadership(s.successor)

			request, results := newCounterSwap("0"), make([]transaction.Result, 1)
			request.Principal, request.AuthorizedAt = []byte("clerk"), changeID.Version-1
			// The checker knows no principals, and takes the record of this request for one that nobody submitted.
			submission := forward.NewSubmission([]transaction.Request{request}, results, false, s.GetTime().Add(time.Second), func() {})
			s.entry.postAction(func(open *replica.Replica) { open.Submit(submission) })
			s.RunUntil("the request is answered", func() bool { return results[0].Code != 0 })
			require.Equal(t, transaction.PrincipalChanged, results[0].Code)
		})
	}
}
