package main

import (
	"bufio"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	keyPrefix       = "k/"
	uniqueKeyPrefix = keyPrefix + "u/"
	hotKeyCount     = 32
	// Cold keys are rarely written, so that their tombstones expire and their reads reach the tables.
	coldKeyCount = 10000

	streamLineCount     = 20
	rootVersionInterval = 20000
	finalClientID       = "last"
)

// watchSelection is what one watcher follows.
type watchSelection struct {
	Prefixes  []string
	Partition partition
}

var watchSelections = []watchSelection{
	{Prefixes: []string{keyPrefix}},
	{Prefixes: []string{keyPrefix + "h/"}},
	{Prefixes: []string{keyPrefix + "c/1"}},
	{Prefixes: []string{expiringKeyPrefix, guardedKeyPrefix, guardedKeyPrefix + "1"}},
	{Prefixes: []string{keyPrefix + "h/", uniqueKeyPrefix}, Partition: partition{1, 3}},
}

// revokedUseDurations is how long each revoker keeps using a revoked token. Two exceed maxRevocationDelay.
var revokedUseDurations = []time.Duration{500 * time.Millisecond, 500 * time.Millisecond, 7 * time.Second, 9 * time.Second}

func formatHotKey(index int) string  { return fmt.Sprintf("%sh/%02d", keyPrefix, index) }
func formatColdKey(index int) string { return fmt.Sprintf("%sc/%04d", keyPrefix, index) }

func drawKey() string {
	if rand.IntN(3) == 0 {
		return formatColdKey(rand.IntN(coldKeyCount))
	}
	return formatHotKey(rand.IntN(hotKeyCount))
}

func newTransaction(clientID string, requestNumber int) transaction {
	value := fmt.Sprintf("%s-%d", clientID, requestNumber)
	return transaction{ClientID: clientID, RequestNumber: requestNumber, Writes: []write{{Key: uniqueKeyPrefix + value, Value: value}}}
}

// recordWorkload runs until ctx ends. The cluster then has recoveryTimeout to commit, to complete the watches and to serve on every node.
func (r *recorder) recordWorkload(ctx context.Context, writerCount int, recoveryTimeout time.Duration) error {
	first := r.retryTransaction(ctx, sender{}, newTransaction("first", 1))
	if !first.isSuccessful() {
		return fmt.Errorf("the first write has status_code=%d and error=%+v", first.StatusCode, first.Response.Error)
	}
	finalContext, cancel := context.WithCancel(context.Background())
	defer cancel()
	var finalVersion atomic.Int64
	finalVersion.Store(math.MaxInt64)
	var watchers, workers sync.WaitGroup
	for _, selection := range watchSelections {
		watchers.Go(func() { r.runWatcher(finalContext, selection, first.Response.ID, &finalVersion) })
	}
	startWorkers := func(count int, run func(ctx context.Context, index int)) {
		workers.Go(func() { runWorkers(count, func(index int) { run(ctx, index) }) })
	}
	startWorkers(writerCount, r.runWriter)
	startWorkers((writerCount+1)/2, r.runReader)
	startWorkers(4, r.runAuditor)
	workers.Go(func() { r.runFeatureWorkload(ctx, (writerCount+1)/2) })
	startWorkers(2, r.runStream)
	startWorkers(len(revokedUseDurations), r.runRevoker)
	startWorkers(len(r.endpoints), r.pollNodeStatus)
	workers.Wait()

	defer time.AfterFunc(recoveryTimeout, cancel).Stop()
	finalVersion.Store(r.retryTransaction(finalContext, sender{}, newTransaction(finalClientID, 1)).Response.ID.getVersion())
	r.scanFinalStates(finalContext)
	watchers.Wait()
	return nil
}

// drawTransaction may read a key, to make a condition on it.
func (r *recorder) drawTransaction(clientID string, requestNumber int) transaction {
	content, key := newTransaction(clientID, requestNumber), drawKey()
	value := content.Writes[0].Value
	if rand.IntN(4) == 0 {
		content.Writes = append(content.Writes, write{Key: key, Delete: true})
	} else {
		content.Writes = append(content.Writes, write{Key: key, Value: value})
	}
	if otherKey := drawKey(); otherKey != key && rand.IntN(3) == 0 {
		content.Writes = append(content.Writes, write{Key: otherKey, Value: value})
	}
	if rand.IntN(5) < 2 {
		return content
	}
	read := r.executeOperation(&operation{Kind: kindGet, NodeIndex: r.drawNodeIndex(), Keys: []string{key}}, request{path: "/v1/kv/" + key + "?timeout=300ms"})
	if read.isSuccessful() {
		choices := []condition{{Key: key, Value: read.Response.Value}, {Key: key, ID: read.Response.ID}, {Key: key, Exists: new(true)}}
		content.Conditions = []condition{choices[rand.IntN(len(choices))]}
	} else if read.isAnsweredRead() {
		content.Conditions = []condition{{Key: key, Exists: new(false)}}
	}
	return content
}

func (r *recorder) runWriter(ctx context.Context, index int) {
	r.repeatTransactions(ctx, sender{}, func(number int) transaction { return r.drawTransaction(fmt.Sprint("w", index), number) })
}

// repeatTransactions sends one transaction after the other, and among them late retries and conflicts.
func (r *recorder) repeatTransactions(ctx context.Context, from sender, drawTransaction func(number int) transaction) {
	var sent []transaction
	for number := 1; ctx.Err() == nil; number++ {
		content := drawTransaction(number)
		switch rand.IntN(12) {
		case 0:
			r.sendTransaction(from, transaction{Conditions: content.Conditions, Writes: content.Writes}, "", number)
			continue
		case 1, 2, 3:
			if o := r.sendTransaction(from, content, "?wait=accepted", number); o.StatusCode == http.StatusAccepted {
				r.getTransactionStatus(o.Response.ID)
			}
		}
		final := r.retryTransaction(ctx, from, content)
		if sent = append(sent, content); rand.IntN(8) == 0 {
			r.sendTransaction(from, sent[rand.IntN(len(sent))], "", number)
		} else if rand.IntN(50) == 0 && final.isSuccessful() {
			other := content
			other.Writes = []write{{Key: content.getUniqueKey() + "x", Value: "x"}}
			o := &operation{Kind: kindWrite, Mode: modeConflict, NodeIndex: r.drawNodeIndex(), Principal: from.name, Transaction: other, HighestRequestNumber: number}
			r.executeOperation(o, newWriteRequest(other, "", from.token))
		}
		time.Sleep(rand.N(30 * time.Millisecond))
	}
}

func (r *recorder) runReader(ctx context.Context, index int) {
	var sessionToken transactionID
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		key, hasFeatures := drawKey(), r.ledgerID.Load() != nil
		if hasFeatures && rand.IntN(2) == 0 {
			key = drawFeatureKey()
		}
		kinds := []operationKind{kindGet, kindGet, kindGet, kindMultiGet, kindMultiGet, kindScan, kindScan, kindHistory, kindHistory}
		o := &operation{Kind: kinds[rand.IntN(len(kinds))], NodeIndex: r.drawNodeIndex(), Keys: []string{key}}
		// A standby answers slowly, so half of the readers never ask it.
		if index%2 == 1 {
			o.NodeIndex = r.drawReaderIndex()
		}
		switch choice := rand.IntN(5); {
		case choice < 2 && sessionToken != "":
			o.Mode, o.ID = modeSession, sessionToken
		case choice != 2:
		case o.Kind == kindScan && rand.IntN(5) > 0:
			continue // A scan with as_of builds an index.
		case o.Kind != kindHistory && hasFeatures && rand.IntN(4) == 0:
			o.Mode, o.AsOfTime = modeAsOfTime, r.getTime().Add(-rand.N(2*time.Second)).Truncate(time.Microsecond)
		case o.Kind == kindGet && !strings.HasPrefix(key, keyPrefix+"h/"):
			o.Mode, o.ID = modeAsOf, r.drawDisclosedID(math.MaxInt)
		default:
			o.Mode, o.ID = modeAsOf, r.drawDisclosedID(300)
		}
		if o.Kind == kindScan && hasFeatures {
			o.Scan = drawScanOptions(key)
		}
		if r.executeOperation(o, prepareRead(o)); o.Response.ReadAt.getVersion() > sessionToken.getVersion() {
			sessionToken = o.Response.ReadAt
		}
	}
}

// prepareRead replaces the one key in o.Keys with what o.Kind needs.
func prepareRead(o *operation) request {
	key, query := o.Keys[0], "?timeout=1s"
	switch {
	case o.Mode == modeSession:
		query += "&consistency=session&min_transaction_id=" + string(o.ID)
	case o.Mode == modeAsOf && o.Kind == kindHistory:
		query += "&before=" + string(o.ID)
	case o.Mode == modeAsOf:
		query += "&as_of=" + string(o.ID)
	case o.Mode == modeAsOfTime:
		query += "&as_of=" + o.AsOfTime.UTC().Format(time.RFC3339Nano)
	}
	switch o.Kind {
	case kindMultiGet:
		o.Keys = nil
		for _, index := range rand.Perm(hotKeyCount)[:3] {
			o.Keys = append(o.Keys, formatHotKey(index), formatColdKey(100*index+rand.IntN(100)), formatExpiringKey(index))
		}
		return request{method: http.MethodPost, path: "/v1/reads" + query, body: encodeJSON(map[string][]string{"keys": o.Keys})}
	case kindScan:
		o.Keys = []string{key[:len(key)-2]}
		return request{path: "/v1/kv" + query + "&limit=25&prefix=" + o.Keys[0] + o.Scan.formatQuery()}
	case kindHistory:
		return request{path: "/v1/history/" + key + query + "&limit=5"}
	default:
		return request{path: "/v1/kv/" + key + query}
	}
}

func (r *recorder) runAuditor(ctx context.Context, index int) {
	for ; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
		id := r.drawDisclosedID([]int{20, 2000, math.MaxInt}[rand.IntN(3)])
		if r.getTransactionStatus(id); index%2 == 0 {
			r.getReceipt(id)
		}
	}
}

// runStream starts each stream at the first line that is not known to be committed.
func (r *recorder) runStream(ctx context.Context, index int) {
	for nextNumber := 1; ctx.Err() == nil; time.Sleep(150 * time.Millisecond) {
		template := operation{Kind: kindWrite, Mode: modeStream, NodeIndex: r.drawNodeIndex(), StartTime: r.getTime(), HighestRequestNumber: nextNumber + streamLineCount}
		content, lines := request{method: http.MethodPost, path: "/v1/transactions/stream"}, make([]*operation, streamLineCount)
		for offset := range lines {
			template.Transaction = newTransaction(fmt.Sprint("s", index), nextNumber+offset)
			lines[offset], content.body = new(template), append(append(content.body, encodeJSON(template.Transaction)...), '\n')
		}
		r.streamResponse(template.NodeIndex, content, 2*time.Second, func(statusCode int, body io.Reader) {
			decoder := json.NewDecoder(body)
			for _, o := range lines {
				if statusCode == http.StatusOK && decoder.Decode(&o.Response) == nil && o.Response.Status == "committed" {
					o.StatusCode = http.StatusOK
				}
			}
			_, _ = io.Copy(io.Discard, body) // It only lets the connection be reused.
		})
		for _, o := range lines {
			if r.addOperation(o); o.isSuccessful() && o.Transaction.RequestNumber == nextNumber {
				nextNumber++
			}
		}
	}
}

// runWatcher resumes on a random node every few seconds, until it has reached finalVersion.
func (r *recorder) runWatcher(ctx context.Context, selection watchSelection, position transactionID, finalVersion *atomic.Int64) {
	path := "/v1/watch?prefix=" + strings.Join(selection.Prefixes, "&prefix=")
	if selection.Partition.Count > 0 {
		path += fmt.Sprintf("&partition=%d/%d", selection.Partition.Index, selection.Partition.Count)
	}
	if len(selection.Prefixes) > 1 && !r.waitForFeatures(ctx) {
		return
	}
	for ; position.getVersion() < finalVersion.Load() && ctx.Err() == nil; time.Sleep(retryDelay) {
		o := &operation{Kind: kindWatch, NodeIndex: r.drawReaderIndex(), StartTime: r.getTime(), ID: position, Keys: selection.Prefixes, Partition: selection.Partition}
		content := request{path: path + "&after=" + string(position)}
		if ledgerID := r.ledgerID.Load(); ledgerID != nil && rand.IntN(2) == 0 {
			content = request{path: path + "&after=" + string(genesisID), headers: map[string]string{"Last-Event-ID": string(position) + "@" + *ledgerID}}
		}
		r.streamResponse(o.NodeIndex, content, time.Second+rand.N(3*time.Second), func(statusCode int, body io.Reader) {
			o.StatusCode = statusCode
			reader, previousLine := bufio.NewReader(body), ""
			for line, err := reader.ReadString('\n'); err == nil && position.getVersion() < finalVersion.Load(); line, err = reader.ReadString('\n') {
				if data, isData := strings.CutPrefix(line, "data: "); isData && previousLine != "event: error\n" {
					var event transaction
					if json.Unmarshal([]byte(data), &event) != nil {
						o.StatusCode, o.Response.Error.Message = statusInvalidJSON, data
						return
					}
					o.Events, position = append(o.Events, event), event.ID
				}
				previousLine = line
			}
		})
		r.addOperation(o)
	}
}

// runRevoker adds a principal, uses it on every node, revokes it meanwhile, and repeats.
func (r *recorder) runRevoker(ctx context.Context, index int) {
	for round := 0; ; round++ {
		user := sender{fmt.Sprintf("p%dr%d", index, round), cryptorand.Text() + cryptorand.Text()}
		if !r.addPrincipal(ctx, user, uniqueKeyPrefix, "read", "write") {
			return
		}
		useContext, stopUse := context.WithCancel(ctx)
		var users sync.WaitGroup
		for nodeIndex := range r.endpoints {
			users.Go(func() { r.usePrincipal(useContext, nodeIndex, user.name, user.token) })
		}
		time.Sleep(300*time.Millisecond + rand.N(1500*time.Millisecond))
		r.managePrincipal(ctx, kindRevokePrincipal, http.MethodDelete, user.name, nil)
		time.AfterFunc(revokedUseDurations[index], stopUse)
		users.Wait()
	}
}

func (r *recorder) addPrincipal(ctx context.Context, added sender, prefix string, rights ...string) bool {
	body := fmt.Appendf(nil, `{"grants":[{"prefix":%q,"rights":%s}],"credentials":[{"token_sha256":"%x"}]}`, prefix, encodeJSON(rights), sha256.Sum256([]byte(added.token)))
	return r.managePrincipal(ctx, kindAddPrincipal, http.MethodPut, added.name, body)
}

// managePrincipal repeats the request until it succeeds, and reports false if ctx ends first.
func (r *recorder) managePrincipal(ctx context.Context, kind operationKind, method, name string, body []byte) bool {
	for ; ctx.Err() == nil; time.Sleep(retryDelay) {
		if r.executeOperation(&operation{Kind: kind, NodeIndex: r.drawNodeIndex(), Keys: []string{name}}, request{method: method, path: "/v1/principals/" + name, body: body}).isSuccessful() {
			return true
		}
	}
	return false
}

func (r *recorder) usePrincipal(ctx context.Context, nodeIndex int, name, token string) {
	for number := 1; ctx.Err() == nil; number++ {
		content := newTransaction(fmt.Sprint(name, "n", nodeIndex), number)
		keys, read := []string{content.getUniqueKey()}, request{path: "/v1/kv/" + content.getUniqueKey() + "?timeout=300ms", token: token}
		r.executeOperation(&operation{Kind: kindWrite, NodeIndex: nodeIndex, Principal: name, Transaction: content, HighestRequestNumber: number}, newWriteRequest(content, "", token))
		r.executeOperation(&operation{Kind: kindGet, NodeIndex: nodeIndex, Principal: name, Keys: keys}, read)
		read.path += "&consistency=session&min_transaction_id=" + string(genesisID)
		r.executeOperation(&operation{Kind: kindGet, Mode: modeSession, ID: genesisID, NodeIndex: nodeIndex, Principal: name, Keys: keys}, read)
		r.executeOperation(&operation{Kind: kindForbiddenGet, NodeIndex: nodeIndex}, request{path: "/v1/kv/" + formatHotKey(0) + "?timeout=300ms", token: token})
		time.Sleep(60 * time.Millisecond)
	}
}

// pollNodeStatus asks for the root at a rounded version, so that the nodes' answers can be compared.
func (r *recorder) pollNodeStatus(ctx context.Context, nodeIndex int) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		version := r.drawDisclosedID(1).getVersion()
		interval := min(rootVersionInterval, int64(1)<<max(bits.Len64(uint64(version))-3, 0))
		r.executeOperation(&operation{Kind: kindNodeStatus, NodeIndex: nodeIndex}, request{path: fmt.Sprint("/v1/status?root_at=", max((version/interval-1)*interval, 1))})
	}
}
