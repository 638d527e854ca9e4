package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	probeWorkerCount = 32
	maxProbedWrites  = 5000
	// The retry of a kept request with a condition on a prefix reads every later record, so only recent ones are repeated.
	maxPrefixRetryAgeVersions = 300_000
)

// restoration is what the old cluster had answered, and what its restored or recovered successor answers.
type restoration struct {
	// requiredOperations ended before the backup began or the majority was lost.
	requiredOperations []*operation
	keptRecords        []*transaction
	probes             []*operation
}

// probeRestoredCluster repeats a sample of oldOperations, and reads the state of every node.
func (r *recorder) probeRestoredCluster(ctx context.Context, oldOperations []*operation, oldRecords []*transaction, keptBefore time.Time) (restoration, error) {
	keptCount := sort.Search(len(oldRecords), func(index int) bool {
		return retryUntilAnswered(ctx, func() *operation { return r.getTransactionStatus(oldRecords[index].ID) }).Response.Status != "committed"
	})
	result := restoration{keptRecords: oldRecords[:keptCount]}
	var writes, revocations []*operation
	keptByUniqueKey := newLedgerModel(result.keptRecords).byUniqueKey
	for _, o := range oldOperations {
		isRequired := o.isSuccessful() && o.EndTime.Before(keptBefore)
		if isRequired {
			result.requiredOperations = append(result.requiredOperations, o)
		}
		if o.Kind == kindRevokePrincipal && isRequired {
			revocations = append(revocations, o)
		} else if o.Kind == kindWrite && isProbedWrite(o, keptByUniqueKey[o.Transaction.getUniqueKey()], oldRecords[len(oldRecords)-1].ID) {
			writes = append(writes, o)
		}
	}
	rand.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
	sample := slices.Concat(revocations, writes[:min(len(writes), maxProbedWrites)])
	runWorkers(probeWorkerCount, func(firstIndex int) {
		for index := firstIndex; index < len(sample) && ctx.Err() == nil; index += probeWorkerCount {
			r.probeOldOperation(ctx, sample[index], index%10 == 0)
		}
	})
	r.scanFinalStates(ctx)
	result.probes = r.listOperations()
	if err := ctx.Err(); err != nil {
		return result, fmt.Errorf("the cluster did not answer every request within -timeout: %w", err)
	}
	return result, nil
}

// isProbedWrite takes the kept record of o, or nil. An idempotency key without a kept outcome may execute.
func isProbedWrite(o *operation, kept *transaction, lastID transactionID) bool {
	sent := &o.Transaction
	hasPrefixCondition := slices.ContainsFunc(sent.Conditions, func(required condition) bool { return required.Prefix != "" })
	isExpensive := hasPrefixCondition && kept != nil && lastID.getVersion()-kept.ID.getVersion() > maxPrefixRetryAgeVersions
	return o.Principal == "" && o.Mode != modeConflict && !isExpensive && (sent.ClientID != "" || sent.IdempotencyKey != "" && kept != nil)
}

func isRetryable(statusCode int) bool {
	return slices.Contains([]int{statusNoResponse, http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, statusCode)
}

func retryUntilAnswered(ctx context.Context, send func() *operation) *operation {
	for {
		if o := send(); !isRetryable(o.StatusCode) || ctx.Err() != nil {
			return o
		}
	}
}

func (r *recorder) probeOldOperation(ctx context.Context, old *operation, readsLedger bool) {
	if old.Kind == kindRevokePrincipal {
		retryUntilAnswered(ctx, func() *operation {
			return r.executeOperation(&operation{Kind: kindGetPrincipal, NodeIndex: r.drawNodeIndex(), Keys: old.Keys}, request{path: "/v1/principals/" + old.Keys[0]})
		})
		return
	}
	retryUntilAnswered(ctx, func() *operation { return r.sendTransaction(sender{}, old.Transaction, "", 0) })
	if old.Response.ID == "" {
		return
	}
	retryUntilAnswered(ctx, func() *operation { return r.getTransactionStatus(old.Response.ID) })
	if key := drawKey(); readsLedger {
		retryUntilAnswered(ctx, func() *operation { return r.getReceipt(old.Response.ID) })
		retryUntilAnswered(ctx, func() *operation {
			return r.executeOperation(&operation{Kind: kindHistory, NodeIndex: r.drawNodeIndex(), Keys: []string{key}}, request{path: "/v1/history/" + key + "?limit=8"})
		})
	}
}

func checkRestoration(observed restoration, memberKeys []ed25519.PublicKey) *ruleResults {
	results, model := newRuleResults(), newLedgerModel(observed.keptRecords)
	// The restored ledger may have removed further keys under a retention policy.
	isExpiring := func(key string) bool { return strings.HasPrefix(key, expiringKeyPrefix) }
	model.sortedKeys = slices.DeleteFunc(model.sortedKeys, isExpiring)
	for _, o := range observed.requiredOperations {
		if o.Kind == kindWrite {
			results.checkRule(ruleRestoredWrite, model.byID[o.Response.ID] != nil, o)
		}
	}
	for _, o := range observed.probes {
		switch record := model.byID[o.ID]; {
		case isRetryable(o.StatusCode):
		case o.Kind == kindGetPrincipal:
			results.checkRule(ruleRestoredRevocation, o.Response.Revoked, o)
		case o.Kind == kindWrite:
			record = model.byUniqueKey[o.Transaction.getUniqueKey()]
			isRepeated := record == nil && o.StatusCode == http.StatusConflict || record != nil && o.isSuccessful() && record.ID == o.Response.ID
			results.checkRule(ruleOldRequest, isRepeated || o.Response.Error.Code == "request_expired" || o.Response.Error.Code == "ledger_restored" && record == nil, o)
		case o.Kind == kindTransactionStatus:
			results.checkRule(ruleOldStatus, o.Response.Status == "committed" && record != nil || o.Response.Status == "invalid" && record == nil, o)
		case o.Kind == kindReceipt:
			results.checkRule(ruleOldReceipt, record == nil && o.StatusCode == http.StatusConflict || isReceiptValid(&o.Response, record, memberKeys), o)
		case results.checkRule(ruleStatusCode, o.isAnsweredRead(), o):
			filtered := *o
			if items := o.Response.Items; o.Kind == kindScan && len(items) > 0 {
				filtered.Response.NextStartAfter = items[len(items)-1].Key
				filtered.Response.Items = slices.DeleteFunc(slices.Clone(items), func(entry item) bool { return isExpiring(entry.Key) })
			}
			model.checkReadContent(results, &filtered)
		}
	}
	checkFinalScans(results, observed.probes)
	return results
}
