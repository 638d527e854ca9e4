package prefixdelete

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/retention"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/ledgerclock"
	"hubbard.example/ledgerkv/ledger"
)

var modelStartTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// modelKey is a live key under a policy.
type modelKey struct {
	id      ledger.TransactionID
	putTime time.Time
	// putUptime is modelCluster.uptime at the put.
	putUptime time.Duration
}

// modelCluster is a leader with the real buckets, ages and worker, whose wall clocks all have clockOffset. It checks each removal against the true time.
type modelCluster struct {
	t           *testing.T
	mutex       sync.Mutex
	trueTime    time.Time
	clockOffset time.Duration
	// uptime omits the time without a process, and what each restart may lose of the ages.
	uptime time.Duration

	record   ledger.Record
	state    *retention.State
	keys     map[string]modelKey
	system   map[string]transaction.Entry
	worker   *BacklogWorker
	cutCount int
	// deletedCount keys were removed by the worker.
	deletedCount int
}

func newModelCluster(t *testing.T) *modelCluster {
	c := &modelCluster{t: t, trueTime: modelStartTime, keys: map[string]modelKey{}, system: map[string]transaction.Entry{}}
	c.startProcess()
	return c
}

func (c *modelCluster) startProcess() {
	// Each process has a monotonic clock with its own origin.
	startTime := c.trueTime
	getTime := func() time.Time { return time.Unix(0, 0).Add(c.trueTime.Sub(startTime)) }
	c.worker = &BacklogWorker{Replica: c, Ages: new(retention.Ages), GetTime: getTime, CreatedAt: ledger.NewTimestamp(modelStartTime), Logger: slog.New(slog.DiscardHandler)}
	c.worker.Ages.AddSample(getTime(), c.record.ID.Version, 0)
	require.NoError(c.t, c.worker.LoadEvidence(&c.record))
}

func (c *modelCluster) getWallTime() ledger.Timestamp {
	return ledger.NewTimestamp(c.trueTime.Add(c.clockOffset))
}

func (c *modelCluster) getDuration(key string) time.Duration {
	settings := c.state.GetSettings()
	policy := settings.GetPolicy(key[:2])
	return policy.GetDuration()
}

func (c *modelCluster) removeKey(key string) {
	require.GreaterOrEqual(c.t, c.trueTime.Sub(c.keys[key].putTime), c.getDuration(key), "key %s was removed early", key)
	delete(c.keys, key)
}

func (c *modelCluster) commitWrites(writes ...ledger.Write) {
	c.record = ledger.Record{ID: ledger.TransactionID{Term: 1, Version: c.record.ID.Version + 1}, Time: max(c.record.Time, c.getWallTime()), TimeBound: ledger.TimeTolerance, Writes: writes}
	c.worker.Ages.AddSample(c.worker.GetTime(), c.record.ID.Version, 0)
	editor := retention.Editor{State: c.state}
	for _, write := range writes {
		key := string(write.Key)
		if previous, exists := c.keys[key]; exists {
			write.Replaces, write.PreviousVersion = true, previous.id.Version
		}
		write.Expires = editor.State.IsExpiring(&write, c.record.ID.Version)
		change, err := editor.ApplyWrite(&c.record, &write, ledger.Hash{})
		require.NoError(c.t, err)
		switch {
		case change != nil:
			c.cutCount++
			for key, live := range c.keys {
				if change.Cuts.IsExpired([]byte(key), live.id.Version) {
					c.removeKey(key)
				}
			}
		case transaction.IsSystemKey(key):
			c.system[key] = transaction.Entry{ID: c.record.ID, Value: write.Value}
		case write.Delete:
			evidence := c.getEvidence()
			require.LessOrEqual(c.t, write.PreviousVersion, evidence.FindLastVersion(c.getDuration(key)), "an audit would refuse the delete of key %s", key)
			c.removeKey(key)
			c.deletedCount++
		default:
			c.keys[key] = modelKey{c.record.ID, c.trueTime, c.uptime}
		}
	}
	c.state = editor.State
	c.worker.Ages.ThinSamples(c.worker.GetTime(), c.state)
}

func (c *modelCluster) getEvidence() ledger.TimeEvidence {
	entry := c.system[ledger.TimeEvidenceKey]
	evidence, err := ledger.DecodeTimeEvidence(entry.Value, entry.ID.Version)
	require.NoError(c.t, err)
	return evidence
}

func (c *modelCluster) setPolicy(prefix string, duration time.Duration) {
	var settings ledger.RetentionSettings
	if c.state != nil {
		settings = c.state.GetSettings()
	}
	if index := slices.IndexFunc(settings.Policies, func(policy ledger.RetentionPolicy) bool { return policy.Prefix == prefix }); index >= 0 {
		settings.Policies[index].Seconds = int64(duration.Seconds())
	} else {
		settings.Policies = append(settings.Policies, ledger.RetentionPolicy{Prefix: prefix, Seconds: int64(duration.Seconds()), HasBacklog: true})
	}
	c.commitWrites(ledger.Write{Key: []byte(ledger.RetentionKey), Value: settings.Encode()})
}

// runFor lets the sequencer and the worker act once, after duration.
func (c *modelCluster) runFor(duration time.Duration) {
	c.trueTime, c.uptime = c.trueTime.Add(duration), c.uptime+duration
	if recordTime := max(c.record.Time, c.getWallTime()); c.state.GetNextCutTime() <= recordTime && c.state.IsCutSafe(recordTime, c.worker.Ages, c.worker.GetTime()) {
		c.commitWrites(c.state.BuildCutWrite(recordTime))
	}
	for {
		hasProgress, err := c.worker.advancePasses(c.t.Context())
		if require.NoError(c.t, err); !hasProgress {
			return
		}
	}
}

func (c *modelCluster) GetPosition() Position {
	clock := ledgerclock.Status{
		MajorityTime: c.getWallTime().GetTime(), TimeBound: ledger.TimeTolerance, LedgerTimeLead: max(c.record.Time.Subtract(c.getWallTime()), 0), MeasuredAt: c.worker.GetTime(),
	}
	return Position{Retention: c.state, LastVersion: c.record.ID.Version, Time: c.record.Time, Clock: clock, MayWrite: true}
}

func (c *modelCluster) GetEntry(key []byte) (transaction.Entry, error) {
	if transaction.IsSystemKey(key) {
		return c.system[string(key)], nil
	}
	return transaction.Entry{ID: c.keys[string(key)].id}, nil
}

func (c *modelCluster) WaitUntilCurrent(context.Context) error { return nil }

func (c *modelCluster) FindLastVersion(context.Context, ledger.Timestamp) (ledger.Version, error) {
	return 0, ledger.ErrTimeUncertain
}

func (c *modelCluster) ScanItems(_ context.Context, scan transaction.ScanRange) (page transaction.Page, _ error) {
	for _, key := range slices.Sorted(maps.Keys(c.keys)) {
		if scan.ContainsKey([]byte(key)) {
			page.Items = append(page.Items, transaction.Item{Key: []byte(key), ID: c.keys[key].id})
		}
	}
	return page, nil
}

func (c *modelCluster) SubmitRequest(_ context.Context, request transaction.Request) transaction.Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, condition := range request.Conditions {
		if entry, _ := c.GetEntry(condition.Key); !condition.IsSatisfiedBy(entry) {
			return transaction.Result{Code: transaction.ConditionFailed}
		}
	}
	var writes []ledger.Write
	for _, write := range request.Writes {
		writes = append(writes, ledger.Write{Key: write.Key, Value: write.Value, Delete: write.Delete})
	}
	c.commitWrites(writes...)
	return transaction.Result{Code: transaction.Committed}
}

// Under any jumps of all clocks, also while no node runs, each key stays for its duration, and not much longer while nodes run.
func TestKeysExpireByTheirRealAgeInRandomSchedules(t *testing.T) {
	const stepDuration, maxDuration = 10 * time.Second, 2 * time.Hour
	var cutCount, deletedCount int
	seedCount := uint64(16)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random, prefixes := newModelCluster(t), rand.New(rand.NewPCG(seed, 0)), []string{"a/", "b/"}
			drawDuration := func() time.Duration {
				return []time.Duration{5 * time.Minute, 30 * time.Minute, maxDuration}[random.IntN(3)]
			}
			drawOffset := func() time.Duration {
				return []time.Duration{0, 0, time.Minute, time.Hour, 365 * 24 * time.Hour}[random.IntN(5)] * time.Duration(1-2*random.IntN(2))
			}
			for _, prefix := range prefixes {
				c.commitWrites(ledger.Write{Key: []byte(prefix + "backlog")})
				c.setPolicy(prefix, drawDuration())
			}
			// A change of the policies can make keys due at once.
			changeUptime := c.uptime
			for step := range 2500 {
				switch prefix, draw := prefixes[random.IntN(2)], random.IntN(600); {
				case draw < 2:
					c.clockOffset = drawOffset()
				case draw < 4:
					c.trueTime, c.uptime = c.trueTime.Add(drawOffset().Abs()), c.uptime-maxDuration/writesPerDuration-stepDuration
					c.clockOffset = []time.Duration{c.clockOffset, drawOffset()}[random.IntN(2)]
					c.startProcess()
				case draw < 5:
					c.setPolicy(prefix, drawDuration())
					changeUptime = c.uptime
				case draw < 200:
					c.commitWrites(ledger.Write{Key: fmt.Append(nil, prefix, random.IntN(200))})
				}
				c.runFor(stepDuration)
				for key, live := range c.keys {
					// After a restart, a stored age is exact only at the end of a bucket, which can be as wide as an earlier policy allowed.
					if duration := c.getDuration(key); c.uptime-max(live.putUptime+duration, changeUptime) > duration/4+3*stepDuration {
						t.Fatalf("key %s is overdue at step %d: it has an age of %v under a policy of %v", key, step, c.uptime-live.putUptime, duration)
					}
				}
			}
			cutCount, deletedCount = cutCount+c.cutCount, deletedCount+c.deletedCount
		})
	}
	require.Greater(t, min(cutCount, deletedCount), 40*int(seedCount), "cut_count=%d deleted_count=%d", cutCount, deletedCount)
}

func TestCutsAloneRemoveTheKeysAcrossBriefRestarts(t *testing.T) {
	const duration = 6 * time.Hour
	c := newModelCluster(t)
	c.setPolicy("a/", duration)
	for step := range 5000 {
		if c.runFor(10 * time.Second); step%2400 == 1000 {
			c.trueTime = c.trueTime.Add(time.Minute)
			c.startProcess()
		}
		c.commitWrites(ledger.Write{Key: fmt.Append(nil, "a/", step)})
		require.Empty(t, c.worker.GetStatus().Alarms)
	}
	require.Zero(t, c.deletedCount)
	require.Less(t, len(c.keys), int((duration+duration/32)/(10*time.Second)))
}

func TestKeysOfDoubtfulAgeRaiseAnAlarm(t *testing.T) {
	c := newModelCluster(t)
	c.setPolicy("a/", time.Hour)
	c.runFor(time.Second)
	c.commitWrites(ledger.Write{Key: []byte("a/1")})
	c.runFor(40 * time.Minute)
	c.trueTime = c.trueTime.Add(24 * time.Hour)
	c.startProcess()
	c.runFor(19 * time.Minute)
	require.Len(t, c.keys, 1)
	require.Len(t, c.worker.GetStatus().Alarms, 1)
	require.Greater(t, c.worker.GetStatus().Lag, 23*time.Hour)
	c.runFor(2 * time.Minute)
	require.Empty(t, c.keys)
	require.Equal(t, Status{HasEvidenceKey: true}, c.worker.GetStatus())
}

func TestBucketsOfTheEarlierReleaseKeepTheirAge(t *testing.T) {
	c := newModelCluster(t)
	settings := ledger.RetentionSettings{Policies: []ledger.RetentionPolicy{{Prefix: "a/", Seconds: 3600}}}
	c.commitWrites(ledger.Write{Key: []byte(ledger.RetentionKey), Value: settings.Encode()})
	c.commitWrites(ledger.Write{Key: []byte("a/1")})
	c.trueTime = c.trueTime.Add(50 * time.Minute)
	c.commitWrites(ledger.Write{Key: []byte("a/2")})
	c.startProcess()
	c.runFor(time.Second)
	c.runFor(11*time.Minute - time.Second)
	require.Equal(t, []string{"a/2"}, slices.Collect(maps.Keys(c.keys)))
}

// Each schedule gives the offset of the clocks in successive hours. A record is written every minute.
func TestUncertainPeriodsCoverEveryWrongReadByTime(t *testing.T) {
	for name, offsets := range map[string][]time.Duration{
		"right":         {0, 0, 0},
		"ahead":         {0, 3 * time.Hour, 0, 0, 0, 0, 0},
		"briefly ahead": {0, 5 * time.Minute, 0, 0},
		"behind":        {0, 0, 0, -90 * time.Minute, 0, 0},
		"long behind":   {0, -20 * time.Minute, 0, 0},
		"two steps":     {0, 10 * time.Minute, 10 * time.Minute, 4 * time.Minute, 0, 0},
		"remainder":     {0, 0, 0, -100 * time.Minute, -100 * time.Minute, -4 * time.Minute, -4 * time.Minute, 0, 0},
		"overshoot":     {0, 10 * time.Minute, -5 * time.Minute, 0, 0},
		"reset":         {0, 0, -50 * 365 * 24 * time.Hour, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newModelCluster(t)
			var recordTimes, trueTimes []ledger.Timestamp
			for _, c.clockOffset = range offsets {
				for range 60 {
					c.runFor(time.Minute)
					c.commitWrites()
					recordTimes, trueTimes = append(recordTimes, c.record.Time), append(trueTimes, ledger.NewTimestamp(c.trueTime))
				}
			}
			var periods []ledger.UncertainPeriod
			if name != "right" {
				periods = c.getEvidence().UncertainPeriods
			}
			for index, trueTime := range trueTimes[:len(trueTimes)-1] {
				limit := trueTime + minute/2
				count, _ := slices.BinarySearch(recordTimes, limit)
				isUncertain := slices.ContainsFunc(periods, func(period ledger.UncertainPeriod) bool { return period.Overlaps(limit, recordTimes[count]) })
				require.True(t, isUncertain || count == index+1, "a read at minute %d includes %d records", index+1, count)
				require.False(t, isUncertain && (index < 30 || index > len(trueTimes)-30), "a read at minute %d is uncertain: %+v", index+1, periods)
			}
		})
	}
}

func TestFutureTimeFromBeforeARestartIsUncertain(t *testing.T) {
	c := newModelCluster(t)
	c.setPolicy("a/", time.Hour)
	c.clockOffset = time.Hour
	c.runFor(time.Minute)
	c.clockOffset = 0
	c.startProcess()
	start := c.getWallTime()
	for range 62 {
		c.runFor(time.Minute)
	}
	expected := ledger.UncertainPeriod{Start: start + minute, End: start + 60*minute + ledger.Timestamp(ledger.TimeTolerance.Microseconds())}
	require.Equal(t, []ledger.UncertainPeriod{expected}, c.getEvidence().UncertainPeriods, "uncertain periods")
}
