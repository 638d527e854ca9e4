package bench

import (
	"context"
	"errors"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

// ClientDriver gives each terminal its own Go client with default options.
// That client does not expose its attempts, so RetryCount covers only the
// calls that failed as a whole. Streams use the embedded PlainDriver.
type ClientDriver struct {
	*PlainDriver
}

// NewClientDriver returns a driver for the Endpoints, TLSConfig and Token of cluster.
func NewClientDriver(cluster client.Options) (*ClientDriver, error) {
	plain, err := NewPlainDriver(cluster, DefaultAttemptTimeout)
	return &ClientDriver{PlainDriver: plain}, err
}

type clientConnection struct {
	options client.Options
	client  *client.Client
	// conditions, writes and items are reused between calls.
	conditions []client.Condition
	writes     []client.Write
	items      []Item
}

// NewConnection implements Driver.
func (d *ClientDriver) NewConnection(terminalIndex int) (Connection, error) {
	options := d.cluster
	options.PreferredEndpoint = options.Endpoints[terminalIndex%len(options.Endpoints)]
	created, err := client.New(options)
	return &clientConnection{options: options, client: created}, err
}

// callWithRetries repeats a call that ended without a final answer.
func callWithRetries(ctx context.Context, call func() error) (retryCount int, err error) {
	for ; ; retryCount++ {
		err := call()
		failure, isClientError := errors.AsType[*client.Error](err)
		if !isClientError || !isRetryableCode(string(failure.Code)) || !sleepUntil(ctx, time.Now().Add(meanBackoff)) {
			return retryCount, err
		}
	}
}

func (c *clientConnection) Execute(ctx context.Context, transaction *Transaction) (outcome Outcome, err error) {
	c.conditions, c.writes = c.conditions[:0], c.writes[:0]
	for _, condition := range transaction.Conditions {
		if condition.Value == nil {
			c.conditions = append(c.conditions, client.RequireAbsent(string(condition.Key)))
		} else {
			c.conditions = append(c.conditions, client.RequireValue(string(condition.Key), condition.Value))
		}
	}
	for _, write := range transaction.Writes {
		converted := client.Write{Key: string(write.Key), Value: write.Value, Delete: write.Value == nil}
		if write.Delta != 0 {
			converted.Delete, converted.Add = false, &client.Addition{Delta: write.Delta}
		}
		c.writes = append(c.writes, converted)
	}
	requestID := client.RequestID{ClientID: transaction.ClientID, Number: transaction.RequestNumber, Session: transaction.Session}
	outcome.RetryCount, err = callWithRetries(ctx, func() error {
		result, err := c.client.Commit(ctx, client.Transaction{Conditions: c.conditions, Writes: c.writes, RequestID: requestID})
		outcome.ID, outcome.Sum = result.TransactionID, result.GetSums()[c.writes[0].Key]
		return err
	})
	if errors.Is(err, client.ErrConditionFailed) {
		return outcome, nil
	}
	return outcome, err
}

func (c *clientConnection) Get(ctx context.Context, key []byte, minID ledger.TransactionID) (Page, error) {
	level := client.Linearizable
	if !minID.IsZero() {
		level = client.Session
		c.client.AdvanceSessionToken(minID)
	}
	return c.readPage(ctx, func() (client.Page, error) {
		item, err := c.client.Get(ctx, string(key), level)
		if failure, isClientError := errors.AsType[*client.Error](err); isClientError && failure.Code == client.ErrNotFound {
			return client.Page{ReadAt: failure.ReadAt}, nil
		}
		return client.Page{Items: []client.Item{item}, ReadAt: item.ReadAt}, err
	})
}

func (c *clientConnection) Scan(ctx context.Context, prefix, startAfter []byte, limit int) (Page, error) {
	return c.readPage(ctx, func() (client.Page, error) {
		return c.client.Scan(ctx, client.ScanOptions{Prefix: string(prefix), StartAfter: string(startAfter), Limit: limit})
	})
}

func (c *clientConnection) readPage(ctx context.Context, read func() (client.Page, error)) (Page, error) {
	var page client.Page
	retryCount, err := callWithRetries(ctx, func() (err error) {
		page, err = read()
		return err
	})
	c.items = c.items[:0]
	for _, item := range page.Items {
		c.items = append(c.items, Item{Key: []byte(item.Key), Value: item.Value, Version: item.TransactionID.Version})
	}
	return Page{Items: c.items, HasMore: page.HasMore, ReadAt: page.ReadAt, RetryCount: retryCount}, err
}

// Reconnect replaces the client. A status request opens its connection.
func (c *clientConnection) Reconnect(ctx context.Context) {
	if replacement, err := client.New(c.options); err == nil {
		c.client.Close()
		c.client = replacement
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultAttemptTimeout)
	defer cancel()
	_, _ = c.client.GetStatus(ctx) // The next request dials again.
}

func (c *clientConnection) Close() {
	c.client.Close()
}
