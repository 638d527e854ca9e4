package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	attemptTimeout = 4 * time.Second
	// shortWriteTimeout ends most attempts of a write during a fault, so that delayed copies meet their retries.
	shortWriteTimeout = 400 * time.Millisecond
	retryDelay        = 30 * time.Millisecond
	genesisID         = transactionID("1.1")
)

// recorder sends requests, and keeps every attempt with its response. It is safe for concurrent use.
type recorder struct {
	// endpoints has the members, and then standbyCount standby nodes.
	endpoints    []string
	standbyCount int
	adminToken   string
	httpClient   *http.Client
	createdAt    time.Time

	// ledgerID is nil until a node has reported featureClusterVersion.
	ledgerID atomic.Pointer[string]

	mutex      sync.Mutex
	operations []*operation
	// disclosedIDs are those of committed and of pending writes.
	disclosedIDs []transactionID
}

func newRecorder(endpoints []string, adminToken string, tlsConfig *tls.Config) *recorder {
	transport := &http.Transport{
		TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: 100, TLSHandshakeTimeout: 2 * time.Second, DialContext: (&net.Dialer{Timeout: time.Second}).DialContext,
	}
	return &recorder{endpoints: endpoints, adminToken: adminToken, httpClient: &http.Client{Transport: transport}, createdAt: time.Now()}
}

// getTime follows the monotonic clock, so a jump of the wall clock reorders no operations.
func (r *recorder) getTime() time.Time {
	return r.createdAt.Add(time.Since(r.createdAt)).Round(0)
}

func (r *recorder) addOperation(o *operation) {
	o.EndTime, o.IsOnStandby = r.getTime(), o.NodeIndex >= r.countMembers()
	if o.Response.ClusterVersion >= featureClusterVersion {
		r.ledgerID.Store(new(o.Response.LedgerID))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, o)
	if o.Kind == kindWrite && o.Response.ID != "" {
		r.disclosedIDs = append(r.disclosedIDs, o.Response.ID)
	}
}

func (r *recorder) listOperations() []*operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.operations)
}

// drawDisclosedID selects one of the newest recentCount IDs.
func (r *recorder) drawDisclosedID(recentCount int) transactionID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.disclosedIDs) == 0 {
		return genesisID
	}
	return r.disclosedIDs[len(r.disclosedIDs)-1-rand.IntN(min(recentCount, len(r.disclosedIDs)))]
}

func (r *recorder) countMembers() int {
	return len(r.endpoints) - r.standbyCount
}

// drawNodeIndex selects a member.
func (r *recorder) drawNodeIndex() int {
	return rand.IntN(r.countMembers())
}

// drawReaderIndex selects a member or a standby node.
func (r *recorder) drawReaderIndex() int {
	return rand.IntN(len(r.endpoints))
}

type request struct {
	method, path, token string
	headers             map[string]string
	body                []byte
}

// streamResponse calls readBody unless the request fails.
func (r *recorder) streamResponse(nodeIndex int, content request, timeout time.Duration, readBody func(statusCode int, body io.Reader)) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	message, err := http.NewRequestWithContext(ctx, content.method, r.endpoints[nodeIndex]+content.path, bytes.NewReader(content.body))
	if err != nil {
		return
	}
	message.Header.Set("Authorization", "Bearer "+cmp.Or(content.token, r.adminToken))
	for name, value := range content.headers {
		message.Header.Set(name, value)
	}
	if content.body != nil {
		message.Header.Set("Content-Type", "application/json")
	}
	if result, err := r.httpClient.Do(message); err == nil {
		defer result.Body.Close()
		readBody(result.StatusCode, result.Body)
	}
}

// executeOperation completes, records and returns o. The default method is GET, and the default token the admin's.
func (r *recorder) executeOperation(o *operation, content request) *operation {
	timeout := attemptTimeout
	if o.Kind == kindWrite && rand.IntN(4) > 0 {
		timeout = shortWriteTimeout
	}
	o.StartTime = r.getTime()
	r.streamResponse(o.NodeIndex, content, timeout, func(statusCode int, body io.Reader) {
		if text, err := io.ReadAll(body); err == nil {
			if o.StatusCode = statusCode; json.Unmarshal(text, &o.Response) != nil {
				o.StatusCode, o.Response.Error.Message = statusInvalidJSON, string(text)
			}
		}
	})
	r.addOperation(o)
	if o.StatusCode == statusNoResponse || o.StatusCode >= http.StatusTooManyRequests {
		time.Sleep(retryDelay)
	}
	return o
}

func encodeJSON(value any) []byte {
	content, err := json.Marshal(value)
	if err != nil {
		panic(err) // Only strings and numbers are encoded.
	}
	return content
}

// newWriteRequest selects either encoding of a plain put, so that the attempts of one request differ in it.
func newWriteRequest(content transaction, query, token string) request {
	headers := map[string]string{}
	if content.IdempotencyKey != "" {
		headers["Idempotency-Key"], content.IdempotencyKey = content.IdempotencyKey, ""
	}
	if len(content.Writes) > 1 || len(content.Conditions) > 0 || content.Session != "" || rand.IntN(2) == 0 {
		return request{method: http.MethodPost, path: "/v1/transactions" + query, token: token, headers: headers, body: encodeJSON(content)}
	}
	if content.ClientID != "" {
		headers["Ledger-Client-Id"], headers["Ledger-Request-Number"] = content.ClientID, strconv.Itoa(content.RequestNumber)
	}
	return request{method: http.MethodPut, path: "/v1/kv/" + content.getUniqueKey() + query, token: token, headers: headers, body: []byte(content.Writes[0].Value)}
}

// sender is a principal. Its zero value is the admin.
type sender struct {
	name, token string
}

func (r *recorder) sendTransaction(from sender, content transaction, query string, highestRequestNumber int) *operation {
	o := &operation{Kind: kindWrite, NodeIndex: r.drawNodeIndex(), Principal: from.name, Transaction: content, HighestRequestNumber: highestRequestNumber}
	return r.executeOperation(o, newWriteRequest(content, query, from.token))
}

// retryTransaction returns the first attempt with a final outcome, or the last one before ctx ended.
func (r *recorder) retryTransaction(ctx context.Context, from sender, content transaction) *operation {
	for {
		o := r.sendTransaction(from, content, "", content.RequestNumber)
		if o.isAnswered() || o.StatusCode == http.StatusGone || ctx.Err() != nil {
			return o
		}
	}
}

func (r *recorder) getTransactionStatus(id transactionID) *operation {
	return r.executeOperation(&operation{Kind: kindTransactionStatus, NodeIndex: r.drawReaderIndex(), ID: id}, request{path: "/v1/transactions/" + string(id) + "?timeout=300ms"})
}

func (r *recorder) getReceipt(id transactionID) *operation {
	return r.executeOperation(&operation{Kind: kindReceipt, NodeIndex: r.drawReaderIndex(), ID: id}, request{path: "/v1/transactions/" + string(id) + "/receipt"})
}

// scanFinalStates reads every key of the workload from each node, until ctx ends.
func (r *recorder) scanFinalStates(ctx context.Context) {
	runWorkers(len(r.endpoints), func(nodeIndex int) {
		for startAfter := keyPrefix; ctx.Err() == nil; {
			o := &operation{Kind: kindScan, Mode: modeFinal, NodeIndex: nodeIndex, Keys: []string{keyPrefix}, Scan: scanOptions{StartAfter: startAfter}}
			r.executeOperation(o, request{path: "/v1/kv?limit=10000&prefix=" + keyPrefix + "&start_after=" + startAfter})
			if items := o.Response.Items; o.isSuccessful() && !o.Response.HasMore {
				return
			} else if len(items) > 0 {
				startAfter = items[len(items)-1].Key
			}
		}
	})
}

func runWorkers(count int, run func(index int)) {
	var workers sync.WaitGroup
	for index := range count {
		workers.Go(func() { run(index) })
	}
	workers.Wait()
}
