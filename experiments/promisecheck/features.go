package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

// This file has the requests that need featureClusterVersion, so they begin once an upgrade is finalized.
const (
	featureClusterVersion = 3

	// holdRule forbids a write of a guarded key while it has a hold.
	guardedKeyPrefix = keyPrefix + "g/"
	holdKeyPrefix    = keyPrefix + "x/"
	guardedKeyCount  = 20
	// The keys with expiringKeyPrefix are under a retention policy for most of the time.
	expiringKeyPrefix = keyPrefix + "e/"
	expiringKeyCount  = 300
	counterKeyPrefix  = keyPrefix + "n/"
	counterCount      = 4
	counterBound      = 10

	// creatorName is a principal whose only right is create.
	creatorName = "creator"
	// orderedGroupSize requests of one session are in flight at once.
	orderedGroupSize = 4
)

var holdRule = writeRule{Name: "hold", Write: guardedKeyPrefix + "{id}", RequiresAbsent: holdKeyPrefix + "{id}/"}

func formatExpiringKey(index int) string { return fmt.Sprintf("%s%03d", expiringKeyPrefix, index) }
func drawExpiringKey() string            { return formatExpiringKey(rand.IntN(expiringKeyCount)) }

func drawHoldPrefix() string {
	return fmt.Sprintf("%s%02d/", holdKeyPrefix, rand.IntN(guardedKeyCount))
}

func drawFeatureKey() string {
	switch rand.IntN(4) {
	case 0:
		return fmt.Sprintf("%s%02d", guardedKeyPrefix, rand.IntN(guardedKeyCount))
	case 1:
		return drawHoldPrefix() + fmt.Sprint(rand.IntN(2))
	default:
		return drawExpiringKey()
	}
}

// drawScanOptions takes a key within the scanned prefix.
func drawScanOptions(key string) scanOptions {
	options := scanOptions{IsReverse: rand.IntN(2) == 0}
	bounds := []string{key, key[:len(key)-2] + fmt.Sprintf("%02d", rand.IntN(100))}
	if slices.Sort(bounds); options.IsReverse {
		slices.Reverse(bounds)
	}
	if rand.IntN(3) == 0 {
		options.StartAfter = bounds[0]
	}
	if rand.IntN(3) == 0 {
		options.EndBefore = bounds[1]
	}
	choice := rand.IntN(4)
	options.IsKeysOnly, options.IsCountOnly = choice == 0, choice == 1
	return options
}

func (s scanOptions) formatQuery() (query string) {
	for parameter, isSet := range map[string]bool{
		"start_after=" + s.StartAfter: s.StartAfter != "", "end_before=" + s.EndBefore: s.EndBefore != "",
		"reverse=true": s.IsReverse, "keys_only=true": s.IsKeysOnly, "count_only=true": s.IsCountOnly,
	} {
		if isSet {
			query += "&" + parameter
		}
	}
	return query
}

// waitForFeatures reports false if ctx ends before a node has reported featureClusterVersion.
func (r *recorder) waitForFeatures(ctx context.Context) bool {
	for r.ledgerID.Load() == nil && ctx.Err() == nil {
		time.Sleep(retryDelay)
	}
	return ctx.Err() == nil
}

func (r *recorder) runFeatureWorkload(ctx context.Context, writerCount int) {
	if !r.waitForFeatures(ctx) {
		return
	}
	var workers sync.WaitGroup
	for _, run := range []func(context.Context){r.runCreator, r.runOrderedWriter, r.runOrderedWriter, r.runRuleEditor, r.runRetentionEditor, r.runPrefixDeleter} {
		workers.Go(func() { run(ctx) })
	}
	runWorkers(writerCount, func(index int) {
		secret := cryptorand.Text()
		r.repeatTransactions(ctx, sender{}, func(number int) transaction {
			content := drawFeatureTransaction(fmt.Sprint("f", index), number)
			if index%2 == 0 {
				content.Session, content.FirstLedger = secret, *r.ledgerID.Load()
			} else {
				content.IdempotencyKey, content.ClientID, content.RequestNumber = content.getUniqueKey(), "", 0
			}
			return content
		})
	})
	workers.Wait()
}

// drawFeatureTransaction combines puts, deletes and additions with conditions on keys and on prefixes.
func drawFeatureTransaction(clientID string, requestNumber int) transaction {
	content := newTransaction(clientID, requestNumber)
	for range rand.IntN(4) {
		change := write{Key: drawFeatureKey(), Value: content.Writes[0].Value}
		switch choice := rand.IntN(8); {
		case choice < 2:
			// An expiring key may hold a text, and otherwise restarts at 0 when it expires.
			keys := []string{fmt.Sprint(counterKeyPrefix, rand.IntN(counterCount)), drawExpiringKey()}
			change = write{Key: keys[choice], Add: []int64{-3, -1, 2, 3}[rand.IntN(4)], Min: -counterBound, Max: counterBound}
		case choice < 4 || choice < 6 && change.Key >= holdKeyPrefix:
			change = write{Key: change.Key, Delete: true}
		}
		if !slices.ContainsFunc(content.Writes, func(other write) bool { return other.Key == change.Key }) {
			content.Writes = append(content.Writes, change)
		}
	}
	for range max(rand.IntN(5)-2, 0) {
		choices := []condition{{Key: drawFeatureKey()}, {Prefix: drawHoldPrefix()}, {Prefix: drawExpiringKey()}}
		required := choices[rand.IntN(len(choices))]
		required.Exists = new(rand.IntN(2) == 0)
		content.Conditions = append(content.Conditions, required)
	}
	return content
}

func (r *recorder) runCreator(ctx context.Context) {
	creator := sender{creatorName, cryptorand.Text() + cryptorand.Text()}
	if !r.addPrincipal(ctx, creator, keyPrefix, "create") {
		return
	}
	r.repeatTransactions(ctx, creator, func(number int) transaction {
		content := newTransaction(creatorName, number)
		content.Writes = append(content.Writes, write{Key: drawFeatureKey(), Value: content.Writes[0].Value})
		return content
	})
}

// runOrderedWriter sends each group to several nodes at once. A last request with after=0 may overtake the others.
func (r *recorder) runOrderedWriter(ctx context.Context) {
	secret, label := cryptorand.Text(), "o"+cryptorand.Text()[:8]
	for firstNumber := 1; ctx.Err() == nil; firstNumber += orderedGroupSize {
		runWorkers(orderedGroupSize, func(offset int) {
			content := newTransaction(label, firstNumber+offset)
			content.Session, content.FirstLedger, content.After = secret, *r.ledgerID.Load(), new(content.RequestNumber-1)
			if offset == orderedGroupSize-1 && rand.IntN(4) == 0 {
				content.After = new(0)
			}
			r.retryTransaction(ctx, sender{}, content)
		})
		time.Sleep(rand.N(100 * time.Millisecond))
	}
}

func (r *recorder) runRuleEditor(ctx context.Context) {
	for round := 0; ctx.Err() == nil; round++ {
		rules, duration := []writeRule{holdRule}, 3*time.Second
		if round%2 == 1 {
			rules, duration = []writeRule{}, 500*time.Millisecond
		}
		r.putSettings(ctx, systemKeyRules, settings{Rules: rules}, map[string]any{"rules": rules})
		sleepContext(ctx, duration)
	}
}

// runRetentionEditor starts without a policy, so that each cycle has a backlog. It then shortens and lengthens the policy.
func (r *recorder) runRetentionEditor(ctx context.Context) {
	sleepContext(ctx, time.Second)
	for round := 0; ctx.Err() == nil; round++ {
		seconds := []int{2, 1, 4, 0}[round%4]
		stated, duration := settings{Policies: []policy{{expiringKeyPrefix, seconds}}}, 6*time.Second
		if seconds == 0 {
			stated, duration = settings{}, time.Second
		}
		r.putSettings(ctx, systemKeyRetention, stated, map[string]any{"prefix": expiringKeyPrefix, "confirm": expiringKeyPrefix, "seconds": seconds})
		sleepContext(ctx, duration)
	}
}

// putSettings reads the version of the settings, and states it in body, until the change succeeds or ctx ends.
func (r *recorder) putSettings(ctx context.Context, systemKey string, stated settings, body map[string]any) {
	for ; ctx.Err() == nil; time.Sleep(retryDelay) {
		read := r.executeOperation(&operation{Kind: kindGetSettings, NodeIndex: r.drawNodeIndex()}, request{path: "/v1/" + systemKey})
		if !read.isSuccessful() {
			continue
		}
		if read.Response.ID != "" {
			body["transaction_id"] = read.Response.ID
		}
		o := &operation{Kind: kindPutSettings, NodeIndex: r.drawNodeIndex(), Keys: []string{systemKey}, Settings: stated}
		if r.executeOperation(o, request{method: http.MethodPut, path: "/v1/" + systemKey, body: encodeJSON(body)}).isSuccessful() {
			return
		}
	}
}

// runPrefixDeleter deletes among the guarded and the expiring keys, while the writers put some after through.
func (r *recorder) runPrefixDeleter(ctx context.Context) {
	for ; ctx.Err() == nil; sleepContext(ctx, 500*time.Millisecond) {
		prefix := []string{guardedKeyPrefix + "1", expiringKeyPrefix + "1"}[rand.IntN(2)]
		read := &operation{Kind: kindScan, NodeIndex: r.drawNodeIndex(), Keys: []string{prefix}, Scan: scanOptions{IsCountOnly: true}}
		if !r.executeOperation(read, request{path: "/v1/kv?count_only=true&prefix=" + prefix}).isSuccessful() {
			continue
		}
		time.Sleep(rand.N(200 * time.Millisecond))
		body := encodeJSON(map[string]any{"prefix": prefix, "confirm": prefix, "through": read.Response.ReadAt})
		o := &operation{Kind: kindDeletePrefix, NodeIndex: r.drawNodeIndex(), Keys: []string{prefix}, ID: read.Response.ReadAt}
		r.executeOperation(o, request{method: http.MethodPost, path: "/v1/delete-prefix", body: body})
	}
}

func sleepContext(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
