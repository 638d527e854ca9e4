package prefixdelete

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// followerReplica is a modelCluster whose leader runs release 0.3.0.
type followerReplica struct{ *modelCluster }

func (r followerReplica) GetPosition() Position {
	position := r.modelCluster.GetPosition()
	position.MayWrite, position.Leader = false, cluster.Build{LacksTimeEvidence: true}
	return position
}

// newEarlierLedger has a policy of one hour with one new key, and no evidence.
func newEarlierLedger(t *testing.T) *modelCluster {
	c := newModelCluster(t)
	settings := ledger.RetentionSettings{Policies: []ledger.RetentionPolicy{{Prefix: "a/", Seconds: 3600}}}
	c.commitWrites(ledger.Write{Key: []byte(ledger.RetentionKey), Value: settings.Encode()})
	c.commitWrites(ledger.Write{Key: []byte("a/1")})
	return c
}

func (c *modelCluster) followEarlierRelease() {
	c.worker.Replica = followerReplica{c}
	_, err := c.worker.advancePasses(c.t.Context())
	require.NoError(c.t, err)
	c.worker.Replica = c
}

// requireExpiryAfter waits for the removal of every key. removeKey fails for one that is early.
func (c *modelCluster) requireExpiryAfter(duration time.Duration) {
	for range duration / (10 * time.Second) {
		c.runFor(10 * time.Second)
	}
	require.Empty(c.t, c.keys, "a key is overdue")
}

func TestWrongClocksAroundAnUpgradeRemoveNoKeyEarly(t *testing.T) {
	for _, offset := range []time.Duration{30 * time.Minute, 365 * 24 * time.Hour} {
		for name, run := range map[string]func(*modelCluster){
			"after the first poll": func(c *modelCluster) {
				c.startProcess()
				c.runFor(time.Second)
				c.clockOffset = offset
				c.commitWrites()
				c.startProcess()
				c.runFor(time.Second)
			},
			"corrected before the first poll": func(c *modelCluster) {
				c.clockOffset = offset
				c.commitWrites()
				c.startProcess()
			},
			"without a record": func(c *modelCluster) {
				c.clockOffset = offset
				c.startProcess()
				c.runFor(time.Second)
			},
			"corrected under the earlier leader": func(c *modelCluster) {
				c.clockOffset = offset
				c.startProcess()
				c.followEarlierRelease()
			},
		} {
			t.Run(name+" by "+offset.String(), func(t *testing.T) {
				c := newEarlierLedger(t)
				run(c)
				c.clockOffset = 0
				c.requireExpiryAfter(65 * time.Minute)
			})
		}
	}
}

func TestRecordTimeWithAnOverdueCutIsNotAdopted(t *testing.T) {
	c := newEarlierLedger(t)
	c.clockOffset = 2 * time.Hour
	c.commitWrites()
	c.startProcess()
	c.runFor(time.Second)
	require.Len(t, c.worker.GetStatus().Alarms, 1)
	c.requireExpiryAfter(65 * time.Minute)
}

func TestAgesContinueFromALeaderOfTheEarlierRelease(t *testing.T) {
	for _, isSecondUpgrade := range []bool{false, true} {
		c := newEarlierLedger(t)
		if isSecondUpgrade {
			c.runFor(time.Second)
			c.commitWrites(ledger.Write{Key: []byte("a/2")})
		}
		c.trueTime = c.trueTime.Add(50 * time.Minute)
		c.startProcess()
		c.followEarlierRelease()
		c.requireExpiryAfter(12 * time.Minute)
	}
}

func TestAgesGrowUnderAnyFrequencyOfRestarts(t *testing.T) {
	for _, test := range []struct {
		pollCount  int
		isGraceful bool
		// maxDuration allows each crash to lose half of a process's lifetime.
		maxDuration time.Duration
	}{{3, true, 62 * time.Minute}, {25, false, 2 * time.Hour}} {
		c := newEarlierLedger(t)
		for c.trueTime.Sub(modelStartTime) < test.maxDuration {
			c.startProcess()
			for range test.pollCount {
				c.runFor(time.Second)
			}
			if test.isGraceful {
				require.NoError(t, c.worker.writeFinalEvidence(t.Context()))
			}
		}
		require.Empty(t, c.keys, "a key is overdue: %+v", test)
	}
}
