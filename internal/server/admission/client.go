package admission

import (
	"container/list"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// Canceler ends work that waits without watching its context.
type Canceler interface {
	// Cancel must not block.
	Cancel()
}

// Client is the account of one connection. As a context, it ends when the connection does.
type Client struct {
	context.Context
	cancel     context.CancelFunc
	controller *Controller
	connection io.Closer
	// principal is that of the current request.
	principal string
	// owner is the last principal that was not empty. Controller.mutex guards the client's entries.
	owner          string
	ownerEntry     shareEntry
	unownedElement *list.Element

	// isHeavy is set once the current request has waited for a resource that no small request uses.
	isHeavy          atomic.Bool
	reservationCount atomic.Int32
	// lastTurn is the duration for which the client last held a Slot.
	lastTurn atomic.Int64
	// transferStarts holds, per Direction, the value of getUptime at the start of the transfer in progress, or 0.
	transferStarts [directionCount]atomic.Int64
	isClosed       atomic.Bool
	// isSmallWrite describes the current or last request, and hasWritten any.
	isSmallWrite atomic.Bool
	hasWritten   bool
	// hasCommitted and lastRefused describe the earlier small writes.
	hasCommitted bool
	lastRefused  refusedRequest
	// shedAt is when ShouldShedWrite last reported true, and wasLastWriteShed whether that was its last call.
	shedAt           time.Time
	wasLastWriteShed bool

	mutex    sync.Mutex
	canceler Canceler
}

type clientKey struct{}

// GetClient returns the client that ctx derives from. It returns nil for the node's own work, on
// which Acquire, Release, SetCanceler and a Slot have no effect.
func GetClient(ctx context.Context) *Client {
	client, _ := ctx.Value(clientKey{}).(*Client)
	return client
}

// StartRequest names the principal in whose queues the client waits. The client must hold no lease.
func (c *Client) StartRequest(principal string) {
	if c == nil {
		return
	}
	c.principal = principal
	c.isHeavy.Store(false)
	c.isSmallWrite.Store(false)
	if principal != "" && principal != c.owner {
		c.controller.setOwner(c, principal)
	}
}

// GetPrincipal returns the principal of the current request, which is empty for the node's own work.
func (c *Client) GetPrincipal() string {
	if c == nil {
		return ""
	}
	return c.principal
}

// HasWaited reports whether the current request has waited for a resource that no small request uses.
func (c *Client) HasWaited() bool {
	return c.isHeavy.Load()
}

// ShouldClose reports whether the connection must end after its response, to make room for small requests.
func (c *Client) ShouldClose() bool {
	return c.isHeavy.Load() && c.controller.GetConnectionCount() > c.controller.GetConnectionLimit()*3/4
}

// SetCanceler makes Cancel call canceler, until it is replaced by nil. Unlike
// context.AfterFunc, it allocates nothing. A client has one at a time.
func (c *Client) SetCanceler(canceler Canceler) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.canceler = canceler; canceler != nil && c.Err() != nil {
		canceler.Cancel()
	}
}

// Cancel ends the client's work, because nobody will receive its result.
func (c *Client) Cancel() {
	c.cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.canceler != nil {
		c.canceler.Cancel()
	}
}

// closeConnection makes the connection's owner see its transfer fail, and release what it holds.
func (c *Client) closeConnection() {
	c.Cancel()
	_ = c.connection.Close() // It fails if the connection is closed already.
}

// Close follows the close of the connection. It may be repeated.
func (c *Client) Close() {
	if !c.isClosed.Swap(true) {
		c.Cancel()
		c.controller.setOwner(c, "")
		c.controller.updateWriters(c)
		c.controller.connectionCount.Add(-1)
	}
}

// Direction is that of a transfer.
type Direction uint8

// The directions, as the node sees them.
const (
	Receiving Direction = iota
	Sending
	// AwaitingVersion is a wait for a version that the client chose, which may never be committed.
	AwaitingVersion
	directionCount
)

// TransferBytes is the most that one transfer may cover.
const TransferBytes = 64 << 10

var processStartTime = time.Now()

func getUptime() int64 {
	return max(int64(time.Since(processStartTime)), 1)
}

// HoldsMemory reports whether the client's transfers must be reported.
func (c *Client) HoldsMemory() bool {
	return c != nil && c.reservationCount.Load() > 0
}

// StartTransfer states that the node waits for the client from now on.
func (c *Client) StartTransfer(direction Direction) {
	c.transferStarts[direction].Store(getUptime())
}

// FinishTransfer ends the wait that StartTransfer began.
func (c *Client) FinishTransfer(direction Direction) {
	c.transferStarts[direction].Store(0)
}

func (c *Client) isStalled(timeout time.Duration) bool {
	for direction := range c.transferStarts {
		if start := c.transferStarts[direction].Load(); start != 0 && getUptime()-start > int64(timeout) {
			return true
		}
	}
	return false
}
