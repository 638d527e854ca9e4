package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

func getTestOptions(load Workload) Options {
	options := GetDefaultOptions()
	options.Workload, options.TerminalCount, options.PipelineDepth, options.ReadTerminalCount = load, 8, 8, 2
	options.Rate, options.Warmup, options.Duration, options.DrainTimeout = 2000, 0, 400*time.Millisecond, time.Minute
	options.KeyCount, options.Seed = 500, 1
	return options
}

func newTestTarget(t *testing.T, store *mockStore) Target {
	driver, err := NewPlainDriver(client.Options{Endpoints: store.endpoints}, time.Minute)
	require.NoError(t, err)
	return Target{Driver: driver, Description: "mock"}
}

// runAndCheckLedger runs every check that does not need files.
func runAndCheckLedger(t *testing.T, options Options, target Target, store *mockStore) (*Result, error) {
	result, recorded, err := runWithHistory(t.Context(), options, target)
	if err != nil {
		return result, err
	}
	return result, checkLedgerRecords(recorded, store.readRecords)
}

func dropEveryFiftiethAnswer(version ledger.Version) bool {
	return version%50 == 3
}

func TestCorrectStorePassesWithDroppedConnections(t *testing.T) {
	t.Parallel()
	for _, load := range Workloads {
		if load == WorkloadCounter {
			continue // The mock has no additions; tests/addition_test.go uses real nodes.
		}
		for _, driverName := range []string{"plain", "client"} {
			t.Run(fmt.Sprintf("%s/%s", load, driverName), func(t *testing.T) {
				t.Parallel()
				store := startMockStore(t, &mockStore{interceptAnswer: dropEveryFiftiethAnswer})
				target, options := newTestTarget(t, store), getTestOptions(load)
				if driverName == "client" {
					driver, err := NewClientDriver(client.Options{Endpoints: store.endpoints})
					require.NoError(t, err)
					target.Driver = driver
				}
				result, err := runAndCheckLedger(t, options, target, store)
				require.NoError(t, err)
				require.NoError(t, result.CheckOfferedRate())

				require.Equal(t, load == WorkloadGet || load == WorkloadMixed, result.Reads != nil)
				if load == WorkloadGet {
					require.Nil(t, result.Writes)
					require.InEpsilon(t, 800, result.Reads.SuccessCount, 0.15)
					return
				}
				require.Equal(t, result.Writes.Latency.Count, result.Writes.SuccessCount+result.Writes.RefusedCount)
				require.Equal(t, 1, result.TermCount)
				if driverName == "plain" {
					require.NotZero(t, result.Writes.RetryCount)
				}
				if options.isHandoff() {
					require.InEpsilon(t, 800, result.Writes.SuccessCount, 0.15)
					require.InDelta(t, 8, result.Writes.RefusedCount, 7)
				}
			})
		}
	}
}

func TestEachDefectFailsACheck(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		defect          defect
		load            Workload
		expectedMessage string
	}{
		{defectLoseWrite, WorkloadHandoff, "refused although|a read of|is stale"},
		{defectLoseEvent, WorkloadHandoff, "event keys, expected"},
		{defectLeakWrite, WorkloadHandoff, `refused although|\(refused\)`},
		{defectLeakEvent, WorkloadHandoff, `matches no acknowledged handoff.*\(refused\)`},
		{defectIgnoreCondition, WorkloadHandoff, "is stale"},
		{defectIgnoreCondition, WorkloadHandoffStream, "is stale"},
		{defectRefuseValid, WorkloadHandoff, "refused although"},
		{defectReuseVersion, WorkloadHandoff, "with one version|committed before it was sent"},
		{defectExecuteRetry, WorkloadHandoff, "refused although"},
		{defectExecuteRetry, WorkloadHotKey, "ledger record .* holds"},
		{defectCorruptValue, WorkloadHandoff, "matches no acknowledged handoff"},
		{defectAddForeignKey, WorkloadHandoff, "container/foreign"},
		{defectReadBackwards, WorkloadMixed, "went backwards"},
		{defectOmitRecord, WorkloadHandoff, "is not in the ledger"},
		{defectDuplicateRecord, WorkloadHandoff, `ledger record .* holds .*\(acknowledged as`},
		{defectRecordRefusal, WorkloadHandoff, `ledger record .* holds .*\(refused\)`},
		{defectAlterRecord, WorkloadHandoff, "does not hold the writes"},
		{defectAddForeignRecord, WorkloadHandoff, "not part of this run"},
	} {
		t.Run(fmt.Sprintf("%s/%s", test.defect, test.load), func(t *testing.T) {
			t.Parallel()
			store := startMockStore(t, &mockStore{defect: test.defect, interceptAnswer: dropEveryFiftiethAnswer})
			options := getTestOptions(test.load)
			options.Duration = 600 * time.Millisecond
			_, err := runAndCheckLedger(t, options, newTestTarget(t, store), store)
			require.ErrorIs(t, err, ErrCheckFailed)
			require.Regexp(t, test.expectedMessage, err.Error())
		})
	}
}

func TestRunsOnAUsedStore(t *testing.T) {
	t.Parallel()
	store := startMockStore(t, &mockStore{})
	options := getTestOptions(WorkloadHandoff)
	options.KeyCount, options.ReadRate = 2*statePageLimit+100, 500
	for _, eventKeyCount := range []int{0, 10} {
		options.KeyPrefix, options.EventKeyCount = fmt.Sprintf("run-%d/", eventKeyCount), eventKeyCount
		previousKeyCount := store.items.Len()
		result, err := Run(t.Context(), options, newTestTarget(t, store))
		require.NoError(t, err)
		require.NotZero(t, result.Reads.SuccessCount)
		addedEventCount := store.items.Len() - previousKeyCount - options.KeyCount
		if eventKeyCount == 0 {
			require.EqualValues(t, result.Writes.SuccessCount, addedEventCount)
		} else {
			require.LessOrEqual(t, addedEventCount, eventKeyCount)
		}
	}
	_, err := Run(t.Context(), options, newTestTarget(t, store))
	require.ErrorContains(t, err, `key prefix "run-10/" is in use`)
}

func TestClosedLoop(t *testing.T) {
	store := startMockStore(t, &mockStore{})
	options := getTestOptions(WorkloadHandoff)
	options.Rate = 0
	result, err := runAndCheckLedger(t, options, newTestTarget(t, store), store)
	require.NoError(t, err)
	require.NotNil(t, result.Writes)
	require.EqualValues(t, store.items.Len()-options.KeyCount, result.Writes.SuccessCount)
	require.Zero(t, result.SchedulingLag.Count)
}

// stallingDriver withholds each answer until its context ends, the first time
// that each terminal sends request number 3. It is not a Streamer.
type stallingDriver struct{ Driver }

type stallingConnection struct {
	Connection
	hasStalled bool
}

func (d stallingDriver) NewConnection(terminalIndex int) (Connection, error) {
	connection, err := d.Driver.NewConnection(terminalIndex)
	return &stallingConnection{Connection: connection, hasStalled: terminalIndex < preloadTerminalCount}, err
}

func (c *stallingConnection) Execute(ctx context.Context, transaction *Transaction) (Outcome, error) {
	outcome, err := c.Connection.Execute(ctx, transaction)
	if transaction.RequestNumber == 3 && !c.hasStalled {
		c.hasStalled = true
		<-ctx.Done()
		return Outcome{}, ctx.Err()
	}
	return outcome, err
}

func TestUnknownAndUnsentRequestsCountAndAreResolved(t *testing.T) {
	t.Parallel()
	// In virtual time, every terminal reaches its third request before the drain timeout on any machine.
	synctest.Test(t, func(t *testing.T) {
		store := &mockStore{endpoints: []string{"http://127.0.0.1:0"}}
		options := getTestOptions(WorkloadHandoff)
		options.DrainTimeout = 2 * time.Second
		driver := stallingDriver{pipeDriver{newTestTarget(t, store).Driver, store.initializeHandler()}}
		result, err := runAndCheckLedger(t, options, Target{Driver: driver, usesVirtualTime: true}, store)
		require.NoError(t, err)
		require.EqualValues(t, options.TerminalCount, result.Writes.UnknownCount)
		require.InEpsilon(t, 800, result.Writes.UnsentCount, 0.15)
		require.GreaterOrEqual(t, result.Writes.Latency.P50, toMilliseconds(options.DrainTimeout))
		require.ErrorContains(t, result.CheckOfferedRate(), fmt.Sprintf("%d of %d scheduled requests were never sent", result.Writes.UnsentCount, result.Writes.Latency.Count))
		require.Equal(t, "INVALID", result.GetSummary()[0].Label)
	})
}

func TestTimeoutMovesToTheNextNode(t *testing.T) {
	t.Parallel()
	store := startMockStore(t, &mockStore{interceptAnswer: func(version ledger.Version) bool {
		if version == defectVersion {
			<-t.Context().Done()
		}
		return false
	}})
	driver, err := NewPlainDriver(client.Options{Endpoints: store.endpoints}, DefaultAttemptTimeout)
	require.NoError(t, err)
	result, err := runAndCheckLedger(t, getTestOptions(WorkloadHandoff), Target{Driver: driver}, store)
	require.NoError(t, err)
	require.NotZero(t, result.Writes.RetryCount)
	require.GreaterOrEqual(t, result.Writes.Latency.Max, toMilliseconds(DefaultAttemptTimeout))
}

type reconnectCountingDriver struct {
	Driver
	reconnectCount atomic.Int64
}

type reconnectCountingConnection struct {
	Connection
	driver *reconnectCountingDriver
}

func (d *reconnectCountingDriver) NewConnection(terminalIndex int) (Connection, error) {
	connection, err := d.Driver.NewConnection(terminalIndex)
	return reconnectCountingConnection{connection, d}, err
}

func (c reconnectCountingConnection) Reconnect(ctx context.Context) {
	c.driver.reconnectCount.Add(1)
	c.Connection.Reconnect(ctx)
}

func TestFaultIsInjectedAndReported(t *testing.T) {
	t.Parallel()
	store := startMockStore(t, &mockStore{})
	driver := &reconnectCountingDriver{Driver: newTestTarget(t, store).Driver}
	options := getTestOptions(WorkloadHandoff)
	options.Rate, options.Duration = 200, 2*time.Second
	result, err := Run(t.Context(), options, Target{
		Driver: driver, Description: "<script>", Fault: ChooseReconnectHalf, FaultInterval: options.Duration,
	})
	require.NoError(t, err)
	require.Len(t, result.Faults, 1)
	require.EqualValues(t, options.TerminalCount*3/2, driver.reconnectCount.Load())

	var page strings.Builder
	require.NoError(t, result.GetReport().WriteHTML(&page))
	require.Equal(t, 2, strings.Count(page.String(), "<title>reconnect-half</title></rect>"))
	require.Contains(t, page.String(), "&lt;script&gt;")
	require.NotRegexp(t, `<script|NaN|Inf|%!|http:`, page.String())
}

func TestUsageErrorFailsTheRun(t *testing.T) {
	t.Parallel()
	target, expected := newTestTarget(t, startMockStore(t, &mockStore{})), errors.New("node exited")
	target.GetUsage = func(context.Context) (Usage, error) { return Usage{}, expected }
	result, err := Run(t.Context(), getTestOptions(WorkloadHandoff), target)
	require.ErrorIs(t, err, expected)
	require.Nil(t, result)
}
