package admission

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
)

const testMemoryBytes = 4 << 20

type testConnection struct{ isClosed, isCanceled atomic.Bool }

func (c *testConnection) Close() error { c.isClosed.Store(true); return nil }
func (c *testConnection) Cancel()      { c.isCanceled.Store(true) }

func newTestController(t *testing.T) *Controller {
	limits, err := ComputeLimits(3<<29, MinDescriptorLimit, 8)
	require.NoError(t, err)
	limits.Capacities[LargeMemory], limits.Capacities[SmallMemory], limits.Capacities[Workers] = testMemoryBytes, testMemoryBytes/8, 1
	return NewController(limits, func() int { return 0 })
}

func newFullPool(capacity int) *pool {
	return &pool{capacity: capacity, used: capacity, principals: map[string]*principalQueue{}}
}

func countGranted(waiters []*waiter) int {
	return len(slices.DeleteFunc(slices.Clone(waiters), func(w *waiter) bool { return w.entry != nil }))
}

func TestPrincipalsGetEqualCostWhateverTheirConnections(t *testing.T) {
	p := newFullPool(1000)
	var many, few []*waiter
	for range 1000 {
		many = append(many, p.addWaiter("many", 10, 10))
	}
	for range 100 {
		few = append(few, p.addWaiter("few", 2, 2))
	}
	p.adjustUsage(-200)
	require.Equal(t, []int{10, 50}, []int{countGranted(many), countGranted(few)})
}

func TestSmallRequestsOvertakeAMaximalOneButCannotStarveIt(t *testing.T) {
	p := newFullPool(10)
	maximal := p.addWaiter("", 50, 50)
	overtakingCount := 0
	for small := p.addWaiter("", 1, 1); maximal.entry != nil; {
		if p.adjustUsage(-1); small.entry == nil {
			overtakingCount++
			small = p.addWaiter("", 1, 1)
		}
		require.Less(t, overtakingCount, 50)
	}
	require.Equal(t, []int{49, 50}, []int{overtakingCount, p.used})
}

func TestMaximalRequestWaitsOnlyForEarlierHeavyOnes(t *testing.T) {
	const wideCost, maximalCost = 512 << 10, 5 << 20
	p := &newTestController(t).pools[BulkWrites]
	p.adjustUsage(p.capacity)
	waiters := []*waiter{p.addWaiter("", wideCost, wideCost), p.addWaiter("", maximalCost, maximalCost)}
	for range 100 {
		p.addWaiter("", wideCost, wideCost)
	}
	p.adjustUsage(-wideCost - maximalCost)
	require.Equal(t, 2, countGranted(waiters))
}

func TestWaitEndsBeforeTheDeadlineOrWithTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, connection := newTestController(t), &testConnection{}
		require.NoError(t, controller.AdmitConnection(nil).Acquire(t.Context(), BulkWrites, 1<<30))
		client := controller.AdmitConnection(connection)
		ctx, cancel := context.WithTimeout(client, time.Second)
		defer cancel()
		require.ErrorIs(t, client.Acquire(ctx, BulkWrites, 1), cluster.ErrOverloaded)
		require.NoError(t, ctx.Err())

		client.SetCanceler(connection)
		time.AfterFunc(time.Hour, client.Close)
		require.ErrorIs(t, client.Acquire(client, BulkWrites, 1), cluster.ErrOverloaded)
		synctest.Wait()
		require.True(t, connection.isCanceled.Load())
		require.Empty(t, controller.pools[BulkWrites].principals)
	})
}

// synctest fails the test if the holders wait for one another.
func TestGrowingReservationsAllFinishWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBytes = 2 * testMemoryBytes
		controller := newTestController(t)
		var clients sync.WaitGroup
		for seed := range uint64(50) {
			random, memory := rand.New(rand.NewPCG(seed, 0)), controller.AdmitConnection(nil).NewReservation()
			clients.Go(func() {
				for range 20 {
					for sizeBytes := 1 + random.IntN(maxSmallBytes); sizeBytes <= maxBytes && random.IntN(8) > 0; sizeBytes *= 2 {
						if err := memory.Grow(t.Context(), sizeBytes); err != nil || controller.GetReservedBytes() > testMemoryBytes*9/8+maxBytes {
							t.Errorf("seed=%d: error is %v, and %d bytes are reserved", seed, err, controller.GetReservedBytes())
						}
						time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
					}
					memory.Release()
				}
			})
		}
		clients.Wait()
		require.Zero(t, controller.GetReservedBytes()+controller.pools[Overdraft].used+len(controller.holders))
	})
}

func TestOnlyAStalledHolderIsClosedAndOnlyForAWaiter(t *testing.T) {
	controller := newTestController(t)
	controller.limits.StallTimeout = time.Hour
	var stalled, progressing, empty testConnection
	for connection, sizeBytes := range map[*testConnection]int{&stalled: testMemoryBytes / 2, &progressing: testMemoryBytes / 2, &empty: ExemptBytes} {
		client := controller.AdmitConnection(connection)
		memory := client.NewReservation()
		require.True(t, memory.TryGrow(sizeBytes))
		if client.StartTransfer(Sending); connection != &progressing {
			client.transferStarts[Sending].Add(-int64(2 * time.Hour))
		}
	}
	require.False(t, stalled.isClosed.Load())
	client := controller.AdmitConnection(nil)
	client.Cancel()
	require.Error(t, client.Acquire(client, LargeMemory, 1))
	require.Equal(t, []bool{true, false, false}, []bool{stalled.isClosed.Load(), progressing.isClosed.Load(), empty.isClosed.Load()})
}

func TestSlotFreesItsBuffersAndYieldsAfterItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(t)
		var long, short Slot
		var events []string
		client, freeBuffers := controller.AdmitConnection(nil), func() { events = append(events, "freed") }
		require.NoError(t, long.Acquire(client, Workers, freeBuffers))
		go func() {
			if short.Acquire(controller.AdmitConnection(nil), Workers, nil) == nil {
				events = append(events, "short")
				short.Release()
			}
		}()
		synctest.Wait()
		require.NoError(t, long.Acquire(client, Workers, freeBuffers))
		require.Empty(t, events)
		time.Sleep(turnDuration)
		require.NoError(t, long.Acquire(client, Workers, freeBuffers))
		require.Equal(t, []string{"freed", "short"}, events)
	})
}

func TestHeavyRequestsLeaveConnectionsToSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(t)
		terminal := controller.AdmitConnection(nil)
		require.NoError(t, terminal.Acquire(terminal, Workers, 1))
		var clients []*Client
		for client := controller.AdmitConnection(nil); client != nil; client = controller.AdmitConnection(nil) {
			clients = append(clients, client)
			defer client.Close()
		}
		for _, client := range clients {
			go func() {
				if client.Acquire(client, Workers, 1) != nil && client.ShouldClose() {
					client.Close()
				}
			}()
		}
		synctest.Wait()
		require.LessOrEqual(t, controller.GetConnectionCount(), controller.limits.ConnectionCount*3/4)
	})
}

func TestClientsLeaveTheDescriptorsOfAnyStore(t *testing.T) {
	for descriptorLimit, expectedCount := range map[int]int{1024: 512, 4096: 2048, 20_000: 10_000, 1 << 20: 16_384} {
		limits, err := ComputeLimits(3<<29, descriptorLimit, 8)
		require.NoError(t, err)
		require.Equal(t, expectedCount, limits.ConnectionCount)
		readerDescriptorCount := (limits.Capacities[Workers] + limits.Capacities[RemoteReaders]) * chunkstore.MaxReaderDescriptors
		for _, storeDescriptorCount := range []int{0, descriptorLimit / 2} {
			controller := NewController(limits, func() int { return storeDescriptorCount })
			for range expectedCount + 1 {
				controller.AdmitConnection(nil)
			}
			require.LessOrEqual(t, controller.GetConnectionCount(), min(expectedCount, descriptorLimit-readerDescriptorCount-storeDescriptorCount-baseDescriptorCount))
		}
	}
	_, err := ComputeLimits(3<<29, 256, 8)
	require.ErrorContains(t, err, "is 256, expected at least 1024")
}

func TestOnePrincipalCannotKeepOthersFromConnectingOrWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(t)
		controller.pools[Workers].adjustUsage(1)
		limit := controller.limits.ConnectionCount
		connections := make([]testConnection, limit)
		for index := range connections {
			client := controller.AdmitConnection(&connections[index])
			defer client.Close()
			client.StartRequest("reports")
			go func() { _ = client.Acquire(client, Workers, 1) }()
			synctest.Wait()
		}
		var terminal *Client
		for range limit / 2 {
			terminal = controller.AdmitConnection(nil)
			require.NotNil(t, terminal)
			terminal.StartRequest("terminals")
		}
		require.Equal(t, limit, controller.GetConnectionCount())
		require.Equal(t, []bool{false, true}, []bool{connections[limit/2-1].isClosed.Load(), connections[limit/2].isClosed.Load()})
		defer terminal.Close()
		go func() { _ = terminal.Acquire(terminal, Workers, 1) }()
		synctest.Wait()
		require.Equal(t, 1, controller.pools[Workers].countWaiters("terminals"))
	})
}

func TestUnauthenticatedConnectionsTakeOnlyTheirShareFromPrincipals(t *testing.T) {
	const limit = 512
	for principalCount, expectedCount := range map[int]int{2: limit/unownedShareDivisor + 1, limit: 0} {
		controller, connections := newTestController(t), make([]testConnection, limit)
		for index := range connections {
			controller.AdmitConnection(&connections[index]).StartRequest(strconv.Itoa(index % principalCount))
		}
		for range limit {
			require.Equal(t, expectedCount > 0, controller.AdmitConnection(&testConnection{}) != nil)
			require.Equal(t, limit, controller.GetConnectionCount())
		}
		closedCount := 0
		for index := range connections {
			if connections[index].isClosed.Load() {
				closedCount++
			}
		}
		require.Equal(t, expectedCount, closedCount)
	}
}

func TestPreemptedHolderThatDoesNotFinishLosesItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(t)
		controller.pools[Streams].capacity = 2
		var connections [2]testConnection
		for index := range connections {
			client := controller.AdmitConnection(&connections[index])
			client.StartRequest("gateway")
			lease, err := client.AcquireLease(client, Streams)
			require.NoError(t, err)
			context.AfterFunc(client, lease.Release)
		}
		_, err := controller.AdmitConnection(nil).AcquireLease(t.Context(), Streams)
		require.NoError(t, err)
		// The cancellation releases the lease before the connection is closed, on another goroutine.
		synctest.Wait()
		require.Equal(t, []bool{false, true}, []bool{connections[0].isClosed.Load(), connections[1].isClosed.Load()})
		require.Equal(t, 2, controller.pools[Streams].used)
	})
}
