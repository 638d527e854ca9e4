package admission

import (
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
)

// Resource is one kind of capacity. Each has its own queue.
type Resource uint8

// A request that holds a resource waits only for a later one, so no waits form a cycle.
const (
	// Streams counts the streams of transactions, for their buffers and goroutines.
	Streams Resource = iota
	// Watchers counts the open watches.
	Watchers
	// MetricsResponses counts the responses of /metrics that are being gathered or sent.
	MetricsResponses
	// SmallMemory counts the bytes of reservations up to maxSmallBytes.
	SmallMemory
	// LargeMemory counts the bytes of all other reservations.
	LargeMemory
	// Overdraft lets one reservation grow beyond LargeMemory.
	Overdraft
	// PrincipalChanges lets the node send one change of a principal at a time, because they can conflict with one another.
	PrincipalChanges
	// SmallWrites counts the cost of the submissions in flight that are not bulk.
	SmallWrites
	// BulkWrites counts the cost of all other submissions in flight.
	BulkWrites
	// PeerRequests counts the requests that open a connection to every member.
	PeerRequests
	// ScanSessions counts the pages with as_of in progress, each of which holds a session of the history.Scanner.
	ScanSessions
	// RemoteReaders counts the reads from the archive or from a peer, which mostly wait for the network.
	RemoteReaders
	// Workers counts the requests that read local chunks, or decode or encode a large body.
	Workers
	// StoreReads counts the lookups in the store, each of which can occupy a thread.
	StoreReads
	resourceCount
)

var resourceNames = [resourceCount]string{
	Streams: "streams", SmallMemory: "small_memory", LargeMemory: "large_memory", Overdraft: "overdraft", SmallWrites: "small_writes",
	BulkWrites: "bulk_writes", RemoteReaders: "remote_readers", Workers: "workers", StoreReads: "store_reads",
	Watchers: "watchers", MetricsResponses: "metrics_responses", PeerRequests: "peer_requests",
	PrincipalChanges: "principal_changes", ScanSessions: "scan_sessions",
}

func (r Resource) String() string {
	return resourceNames[r]
}

const (
	// connectionBytes covers a connection's stack, its HTTP and TLS buffers, and a typical small request.
	connectionBytes    = 48 << 10
	maxConnectionCount = 1 << 16
	// peerRequestCount is the same on all members, so it also bounds the connections that they open to this node.
	peerRequestCount     = 8
	metricsResponseCount = 4

	// MinDescriptorLimit leaves baseDescriptorCount to the node, and about as many to clients.
	MinDescriptorLimit = 1024
	// baseDescriptorCount covers the WAL, the open chunk, the archive and the peer port.
	baseDescriptorCount = 448
	// maxReservedDescriptors covers the tables of a 200 GB store, which are each open twice.
	maxReservedDescriptors = 10_000
)

// Limits holds the capacities of one node.
type Limits struct {
	Capacities [resourceCount]int
	// ConnectionCount applies while the store's descriptors fit in their reserve.
	ConnectionCount int
	// SharedDescriptorCount is what the store and the connections may use together.
	SharedDescriptorCount int
	// These bound state that outlives a request or that
	// several clients share. Its owner enforces them.
	WatcherCount, WatchBytes, ScanCount, ScanIndexBytes int
	// StallTimeout is how long a client that holds memory may take for TransferBytes while others wait for memory.
	StallTimeout time.Duration
}

// ComputeLimits divides the memory for clients, the descriptors and the processors of a node.
func ComputeLimits(memoryBytes, descriptorLimit, processorCount int) (Limits, error) {
	if descriptorLimit < MinDescriptorLimit {
		return Limits{}, fmt.Errorf("the open-file limit is %d, expected at least %d; raise it with ulimit -n or LimitNOFILE", descriptorLimit, MinDescriptorLimit)
	}
	readerCount := max(memoryBytes/8/chunkstore.MaxReaderBytes, 4)
	// The other half of the processors runs the loop, its stages and small requests.
	workerCount := min(max(processorCount/2, 2), readerCount/2)
	// Each scan with as_of can keep a temporary file.
	scanCount := min(descriptorLimit/64, 128)
	sharedCount := descriptorLimit - baseDescriptorCount - scanCount - readerCount*chunkstore.MaxReaderDescriptors
	connectionCount := min(memoryBytes/2/connectionBytes, descriptorLimit-min(descriptorLimit/2, maxReservedDescriptors), sharedCount, maxConnectionCount)
	watcherCount := min(connectionCount*5/8, 10_000)
	return Limits{
		Capacities: [resourceCount]int{
			Watchers:         watcherCount,
			MetricsResponses: metricsResponseCount,
			PeerRequests:     peerRequestCount,
			PrincipalChanges: 1,
			// The other half stays idle, so that a new session can replace one of the principal with the most.
			ScanSessions: scanCount / 2,
			Streams:      max(connectionCount/16, 1),
			SmallMemory:  memoryBytes / 48,
			LargeMemory:  memoryBytes / 6,
			Overdraft:    1,
			SmallWrites:  memoryBytes / 48,
			// More would not commit sooner, but only wait on the leader.
			BulkWrites:    min(memoryBytes/48, 4<<20),
			RemoteReaders: readerCount - workerCount,
			Workers:       workerCount,
			StoreReads:    min(4*readerCount, 128),
		},
		ConnectionCount:       connectionCount,
		SharedDescriptorCount: sharedCount,
		WatcherCount:          watcherCount,
		WatchBytes:            memoryBytes / 12,
		ScanCount:             scanCount,
		ScanIndexBytes:        memoryBytes / 16,
		StallTimeout:          500 * time.Millisecond,
	}, nil
}
