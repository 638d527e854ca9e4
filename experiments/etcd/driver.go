package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// meanBackoff is that of the plain driver of ledgerkv bench.
	meanBackoff = 10 * time.Millisecond
	// etcd counts every key of a range for each page, so a page can take seconds.
	scanTimeout = 30 * time.Second
	// constantTerm is the term of every transaction ID. An etcd response carries
	// the member's current term, which may be later than that of the write.
	constantTerm = 1
)

// driver is a bench.Driver for the handoff workload. It calls the gRPC API
// directly, so that it chooses members as the plain driver of ledgerkv does.
type driver struct {
	// channels[memberIndex] holds the shared connections to one member.
	channels       [][]*grpc.ClientConn
	attemptTimeout time.Duration
	connections    []*connection
}

func newChannel(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		// The default backoff would leave a restarted member unused for seconds.
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond},
			MinConnectTimeout: time.Second,
		}))
}

func newDriver(addresses []string, connectionCount int, attemptTimeout time.Duration) (*driver, error) {
	d := &driver{channels: make([][]*grpc.ClientConn, len(addresses)), attemptTimeout: attemptTimeout}
	for memberIndex, address := range addresses {
		for range connectionCount {
			channel, err := newChannel(address)
			if err != nil {
				return nil, errors.Join(fmt.Errorf("create a connection to %s: %w", address, err), d.Close())
			}
			d.channels[memberIndex] = append(d.channels[memberIndex], channel)
		}
	}
	return d, nil
}

func (d *driver) Close() (err error) {
	for _, channel := range slices.Concat(d.channels...) {
		err = errors.Join(err, channel.Close())
	}
	return err
}

// NewConnection shuffles the members after the first, so that the terminals of
// a failed member spread over all the others.
func (d *driver) NewConnection(terminalIndex int) (bench.Connection, error) {
	var members []pb.KVClient
	for offset := range d.channels {
		channels := d.channels[(terminalIndex+offset)%len(d.channels)]
		members = append(members, pb.NewKVClient(channels[terminalIndex/len(d.channels)%len(channels)]))
	}
	others := members[1:]
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	created := newConnection(members, d.attemptTimeout)
	d.connections = append(d.connections, created)
	return created, nil
}

// countTerms returns the number of Raft terms in which a handoff was answered,
// and the difference between the highest and the lowest.
func (d *driver) countTerms() (termCount int, termIncrease uint64) {
	union := map[uint64]bool{}
	for _, terminal := range d.connections {
		maps.Copy(union, terminal.terms)
	}
	terms := slices.Sorted(maps.Keys(union))
	if len(terms) == 0 {
		return 0, 0
	}
	return len(terms), terms[len(terms)-1] - terms[0]
}

type connection struct {
	members        []pb.KVClient
	memberIndex    int
	attemptTimeout time.Duration
	// sentNumber is the last request number for which an attempt was started.
	sentNumber uint64
	terms      map[uint64]bool
}

func newConnection(members []pb.KVClient, attemptTimeout time.Duration) *connection {
	return &connection{members: members, attemptTimeout: attemptTimeout, terms: map[uint64]bool{}}
}

func newTransactionID(revision int64) ledger.TransactionID {
	return ledger.TransactionID{Term: constantTerm, Version: ledger.Version(revision)}
}

// Execute applies transaction at most once, although etcd has no request IDs.
// This depends on three properties of the handoff workload:
//
//   - No value is written twice, so a transaction's own write falsifies its
//     condition for every other copy, however late that copy arrives.
//   - Only the preload is unconditional, and it creates its keys.
//   - No other transaction writes the first key until this one has an outcome.
//     A retry therefore reads that key if the condition fails: its own value
//     there means that an earlier attempt committed, at the key's revision.
func (c *connection) Execute(ctx context.Context, transaction *bench.Transaction) (outcome bench.Outcome, err error) {
	request, firstWrite := newTxnRequest(transaction), transaction.Writes[0]
	var response *pb.TxnResponse
	outcome.RetryCount, err = c.callWithRetries(ctx, c.attemptTimeout, func(ctx context.Context, member pb.KVClient) (err error) {
		if c.sentNumber == transaction.RequestNumber {
			request.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: firstWrite.Key}}}}
		}
		c.sentNumber = transaction.RequestNumber
		response, err = member.Txn(ctx, request)
		return err
	})
	if err != nil {
		return outcome, err
	}
	if len(transaction.Conditions) > 0 {
		c.terms[response.Header.RaftTerm] = true
	}
	if response.Succeeded {
		outcome.ID = newTransactionID(response.Header.Revision)
	} else if len(response.Responses) > 0 {
		if items := response.Responses[0].GetResponseRange().GetKvs(); len(items) == 1 && bytes.Equal(items[0].Value, firstWrite.Value) {
			outcome.ID = newTransactionID(items[0].ModRevision)
		}
	}
	return outcome, nil
}

func newTxnRequest(transaction *bench.Transaction) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for _, condition := range transaction.Conditions {
		request.Compare = append(request.Compare,
			&pb.Compare{Key: condition.Key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: condition.Value}})
	}
	if len(request.Compare) == 0 {
		request.Compare = []*pb.Compare{{Key: transaction.Writes[0].Key, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}}
	}
	for _, write := range transaction.Writes {
		request.Success = append(request.Success,
			&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: write.Key, Value: write.Value}}})
	}
	return request
}

// Get is always linearizable, which also satisfies a session read.
func (c *connection) Get(ctx context.Context, key []byte, _ ledger.TransactionID) (bench.Page, error) {
	return c.readRange(ctx, c.attemptTimeout, &pb.RangeRequest{Key: key})
}

func (c *connection) Scan(ctx context.Context, prefix, startAfter []byte, limit int) (bench.Page, error) {
	firstKey := max(string(prefix), string(startAfter)+"\x00")
	return c.readRange(ctx, scanTimeout,
		&pb.RangeRequest{Key: []byte(firstKey), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(string(prefix))), Limit: int64(limit)})
}

func (c *connection) readRange(ctx context.Context, attemptTimeout time.Duration, request *pb.RangeRequest) (page bench.Page, err error) {
	var response *pb.RangeResponse
	page.RetryCount, err = c.callWithRetries(ctx, attemptTimeout, func(ctx context.Context, member pb.KVClient) (err error) {
		response, err = member.Range(ctx, request)
		return err
	})
	if err != nil {
		return page, err
	}
	page.HasMore, page.ReadAt = response.More, newTransactionID(response.Header.Revision)
	for _, item := range response.Kvs {
		page.Items = append(page.Items, bench.Item{Key: item.Key, Value: item.Value, Version: ledger.Version(item.ModRevision)})
	}
	return page, nil
}

// callWithRetries backs off and keeps the member after an overload. After any
// other transient error it selects the next member, and backs off once every
// member has failed.
func (c *connection) callWithRetries(ctx context.Context, attemptTimeout time.Duration, call func(context.Context, pb.KVClient) error) (retryCount int, err error) {
	for ; ; retryCount++ {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := call(attemptContext, c.members[c.memberIndex])
		cancel()
		isOverload := errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests)
		// Unknown is the code of a dropped proposal.
		isTransient := slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Unknown}, status.Code(err))
		if !isOverload && !isTransient {
			return retryCount, err
		}
		if ctx.Err() != nil {
			return retryCount, fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
		}
		if isOverload || retryCount+1 >= len(c.members) {
			time.Sleep(meanBackoff/2 + rand.N(meanBackoff))
		}
		if !isOverload {
			c.memberIndex = (c.memberIndex + 1) % len(c.members)
		}
	}
}

// Reconnect does nothing, because the terminals share the driver's connections.
func (*connection) Reconnect(context.Context) {}

// Close does nothing, for the same reason.
func (*connection) Close() {}
