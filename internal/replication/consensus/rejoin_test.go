package consensus

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

func TestClusterSurvivesPowerLossWithMinorityOfEmptyDisks(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 2, 3, 4, 5, 7} {
		t.Run(fmt.Sprintf("%d nodes", memberCount), func(t *testing.T) {
			c := startCluster(t, memberCount)
			position := c.commitEntry(c.memberIDs...)
			for index, id := range c.memberIDs {
				disk := c.members[id].copyDisk()
				if index < (memberCount-1)/2 {
					disk = vfs.NewCrashableMem()
				}
				c.members[id].rebootWithDisk(disk)
			}
			c.requireEntrySurvives(position)
		})
	}
}

func TestMajorityServesAfterProcessCrashes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.connectOnly(3, 4, 5)
	for _, id := range c.memberIDs {
		c.members[id].restartWithDisk(c.members[id].copyDisk())
	}
	c.requireEntrySurvives(c.commitEntry(3, 4, 5))
}

func TestMinVotePositionPreventsLeaderWithoutCommittedEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	oldDisk := c.members[3].copyDisk()
	c.connectOnly(1, 2, 3)
	position := c.commitEntry(1, 2, 3)
	c.members[3].rebootWithDisk(oldDisk)
	c.isDelivered = func(message testMessage) bool { return message.isBetween(3, 4, 5) || isRecoveryMessage(message) }
	c.waitUntilRejoined(3)
	require.Nil(t, c.waitForLeader(3, 4, 5))
	c.requireEntrySurvives(position)
}

func TestForgottenAcknowledgementDoesNotCommit(t *testing.T) {
	t.Parallel()
	for _, isDelayed := range []bool{false, true} {
		t.Run(fmt.Sprintf("delayed=%t", isDelayed), func(t *testing.T) {
			c := startCluster(t, 5)
			leader, oldDisk := c.members[1].node, c.members[3].copyDisk()
			var delayed []testMessage
			c.isDelivered = func(message testMessage) bool {
				if isDelayed && message.senderID == 3 {
					delayed = append(delayed, message)
					return false
				}
				return message.isBetween(1, 3)
			}
			index, err := leader.Propose(leader.GetState().Term, []byte("entry"))
			require.NoError(t, err)
			c.runTick()
			require.Equal(t, index, c.members[3].node.GetLastPosition().Index)

			c.members[3].rebootWithDisk(oldDisk)
			c.connectOnly(2, 3, 4, 5)
			c.waitUntilRejoined(3)
			c.connectOnly(1, 2)
			require.True(t, c.runUntil(func() bool { return c.members[2].node.GetLastPosition().Index == index }))
			for _, message := range delayed {
				c.members[message.recipientID].receiveMessage(message)
			}
			require.Equal(t, cluster.RoleLeader, leader.GetState().Role)
			require.Less(t, leader.GetState().CommitIndex, index)
		})
	}
}

func TestSyncMarkerCoversWriteThatPrecededCrash(t *testing.T) {
	t.Parallel()
	member := startCluster(t, 3).members[2]
	oldDisk := member.copyDisk()
	// The process crashes after this sync, before it updates the sync marker.
	_, err := member.node.options.Log.Append([]wal.Update{{HardState: member.node.disk.hardState}})
	require.NoError(t, err)
	member.restartWithDisk(member.copyDisk())
	require.False(t, member.isRecovering())

	member.restartWithDisk(oldDisk)
	require.True(t, member.isRecovering())
}

func TestSyncMarkerRefusesDiskOfAbortedRecoveryQuery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	member := c.members[3]
	for range 20 {
		c.commitEntry(c.memberIDs...)
	}
	member.rebootWithDisk(member.copyDisk())
	// The first phase completes, and the probes of the second are lost.
	c.runTick()
	member.node.CheckTimers()
	// Answering a probe stores the new number, which no peer has registered.
	require.NoError(t, member.node.rejoiner.HandleProbe(2, rejoin.Probe{Incarnation: 1}))
	member.runTasks()
	abortedDisk, abortedIncarnation := member.copyDisk(), member.node.disk.metadata.Incarnations[3]
	c.messages = nil

	member.rebootWithDisk(vfs.NewCrashableMem())
	c.commitEntry(c.memberIDs...)
	require.Equal(t, abortedIncarnation, member.node.disk.metadata.Incarnations[3])
	member.restartWithDisk(abortedDisk)
	require.True(t, member.isRecovering())
}

func TestProbeTellsPeerThatItIsSuperseded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	position := c.commitEntry(c.memberIDs...)
	// Only node 2 received the probe of an aborted recovery query of node 1.
	require.NoError(t, c.members[2].node.rejoiner.HandleProbe(1, rejoin.Probe{Incarnation: 9}))
	c.members[2].runTasks()
	c.messages = nil
	for _, id := range []ledger.NodeID{2, 3, 4} {
		c.members[id].rebootWithDisk(c.members[id].copyDisk())
	}
	c.requireEntrySurvives(position)
}

func TestCandidateLearnsIncarnationsFromNodesBelowMinVotePosition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.isDelivered = func(message testMessage) bool { return isRecoveryMessage(message) && message.isBetween(1, 2, 3, 4) }
	for _, id := range []ledger.NodeID{3, 4} {
		c.members[id].rebootWithDisk(vfs.NewCrashableMem())
		c.waitUntilRejoined(id)
	}
	c.members[1].node, c.members[2].node = nil, nil
	c.connectOnly(3, 4, 5)
	c.commitEntry(3, 4, 5)
}

func TestMinVotePositionThatNoDiskHoldsIsLowered(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	position := c.commitEntry(c.memberIDs...)
	c.isDelivered = isRecoveryMessage
	_, err := c.members[1].node.Propose(position.Term, []byte("uncommitted"))
	require.NoError(t, err)
	for _, id := range []ledger.NodeID{2, 3} {
		c.members[id].rebootWithDisk(c.members[id].copyDisk())
		c.waitUntilRejoined(id)
	}
	c.members[1].rebootWithDisk(vfs.NewCrashableMem())
	c.connectOnly(c.memberIDs...)
	c.requireEntrySurvives(position)
}

func TestMinVotePositionBlocksUntilForcedAfterSuccessiveLossesOfMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	position := c.commitEntry(c.memberIDs...)
	c.connectOnly(1, 2)
	c.commitEntry(1, 2)
	c.isDelivered = isRecoveryMessage
	for _, id := range []ledger.NodeID{2, 1} {
		c.members[id].rebootWithDisk(vfs.NewCrashableMem())
		c.waitUntilRejoined(id)
	}
	c.connectOnly(c.memberIDs...)
	require.Nil(t, c.waitForLeader(c.memberIDs...))
	require.Contains(t, c.members[2].node.rejoiner.DescribeRecovery(), "must reach")

	c.members[2].node.rejoiner.ForceRejoin()
	c.requireEntrySurvives(position)
}

func isRecoveryMessage(message testMessage) bool {
	return cluster.MessageKind(message.payload[0]) != cluster.RaftMessage
}
