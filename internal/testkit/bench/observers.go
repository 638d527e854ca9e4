package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxWatcherCount = 10_000
	// History reads take the newest historyPageEntries of the historyKeyCount most
	// popular containers. At the default load, those have a full page within a minute.
	historyPageEntries = 100
	historyKeyCount    = 1000
	historyReaderCount = 50
)

// ObserverResult holds the figures of the watchers and the history reads.
type ObserverResult struct {
	// WatchEvents has the delay from a record's time to its arrival at a watcher.
	WatchEvents    *Statistics `json:"watch_events,omitempty"`
	ReconnectCount int         `json:"watch_reconnects"`
	HistoryReads   *Statistics `json:"history_reads,omitempty"`
	// FullHistoryPages covers the reads that returned historyPageEntries entries.
	FullHistoryPages *Statistics `json:"full_history_pages,omitempty"`
}

func (r *ObserverResult) getSummary() (rows []SummaryRow) {
	if events := r.WatchEvents; events != nil {
		rows = append(rows, SummaryRow{"watch", fmt.Sprintf("%.0f events/s; %d reconnects", events.SuccessPerSecond, r.ReconnectCount)},
			SummaryRow{"watch delay", events.Latency.String()})
	}
	if reads := r.HistoryReads; reads != nil {
		rows = append(rows, SummaryRow{"history", fmt.Sprintf("%.0f pages/s; %s", reads.SuccessPerSecond, reads.Latency)})
	}
	if pages := r.FullHistoryPages; pages != nil {
		rows = append(rows, SummaryRow{"full pages", fmt.Sprintf("%d of %d entries; %s", pages.SuccessCount, historyPageEntries, pages.Latency)})
	}
	return rows
}

// observers are the clients that read the ledger beside a run's load.
type observers struct {
	cluster      client.Options
	watcherCount int
	historyRate  int
	// chooseHistoryKey, unless nil, replaces the most popular containers.
	chooseHistoryKey keyChooser

	watchers *Watchers
	result   ObserverResult

	mutex sync.Mutex
	pages []historyAnswer
}

type historyAnswer struct {
	key     string
	readAt  ledger.Version
	hasMore bool
	// entries is in ledger order.
	entries eventDigest
}

// getClientOptions spreads clients over the nodes.
func (o *observers) getClientOptions(index int) client.Options {
	options := o.cluster
	options.PreferredEndpoint = options.Endpoints[index%len(options.Endpoints)]
	return options
}

// runPhase returns once the window has ended and every watcher has caught up.
func (o *observers) runPhase(ctx context.Context, load *generator, measured *phase) error {
	options, keys := load.options, load.history.keys
	newRecorder := func() *Recorder { return NewRecorder(options.Warmup, options.Duration) }
	events, reads, fullPages := newRecorder(), newRecorder(), newRecorder()
	watcherOptions := make([]WatcherOptions, o.watcherCount)
	for index := range watcherOptions {
		watcherOptions[index] = WatcherOptions{Cluster: o.getClientOptions(index), Prefix: keys.getWatchPrefix(index)}
	}
	o.watchers = StartWatchers(ctx, watcherOptions, func(event client.Event) {
		elapsed := measured.getElapsed()
		events.RecordOperation(elapsed-max(time.Since(event.Time), 0), elapsed, AnswerSuccess, 0)
	})

	group, groupContext := errgroup.WithContext(ctx)
	for index := 0; o.historyRate > 0 && index < historyReaderCount; index++ {
		group.Go(func() error { return o.readHistories(groupContext, index, keys, measured, reads, fullPages) })
	}
	sleepUntil(groupContext, measured.startTime.Add(measured.endTime))
	err := group.Wait()

	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err = errors.Join(err, o.watchers.StopAfter(ctx, ledger.Version(load.highestVersion.Load())))
	o.result = ObserverResult{WatchEvents: events.GetStatistics(), HistoryReads: reads.GetStatistics(), FullHistoryPages: fullPages.GetStatistics()}
	_, o.result.ReconnectCount = o.watchers.GetCounts()
	return err
}

// getWatchPrefix gives the first watcher every key. The others take the
// containers, and then the events, by the first two letters of their IDs.
func (k *keyspace) getWatchPrefix(watcherIndex int) string {
	if watcherIndex == 0 {
		return k.prefix
	}
	number := watcherIndex - 1
	class := []*keyClass{k.containers, k.events}[number/(26*26)%2]
	return fmt.Sprintf("%s%c%c", class.prefix, 'A'+number%26, 'A'+number/26%26)
}

// runReader is one open-loop client, which calls read for each arrival. rateName is the flag that sets its rate.
func (o *observers) runReader(ctx context.Context, index int, rateName string, arrivals arrivalProcess, measured *phase, read func(*client.Client, time.Duration) error) error {
	connection, err := client.New(o.getClientOptions(index))
	if err != nil {
		return err
	}
	defer connection.Close()
	for {
		scheduledTime := arrivals.drawArrivalTime()
		if scheduledTime >= measured.endTime || !sleepUntil(ctx, measured.startTime.Add(scheduledTime)) {
			return ctx.Err()
		}
		if lag := measured.getElapsed() - scheduledTime; lag > recoveryTimeout {
			return fmt.Errorf("reads are %s behind %s", lag.Round(time.Second), rateName)
		}
		if err := read(connection, scheduledTime); err != nil {
			return err
		}
	}
}

func (o *observers) readHistories(ctx context.Context, index int, keys *keyspace, measured *phase, reads, fullPages *Recorder) error {
	random := rand.New(rand.NewPCG(keys.seed, uint64(index)))
	arrivals := arrivalProcess{random: random, meanInterval: getMeanInterval(historyReaderCount, o.historyRate)}
	chooseKey := o.chooseHistoryKey
	if chooseKey == nil {
		chooseKey = func(random *rand.Rand) keyIndex { return keys.containers.getKeyOfRank(random.Uint64N(historyKeyCount)) }
	}
	return o.runReader(ctx, index, "history-rate", arrivals, measured, func(connection *client.Client, scheduledTime time.Duration) error {
		key := keys.formatKey(chooseKey(random))
		page, err := connection.GetHistory(ctx, key, client.HistoryOptions{Limit: historyPageEntries})
		if err != nil {
			return fmt.Errorf("read the history of %s: %w", key, err)
		}
		endTime := measured.getElapsed()
		if reads.RecordOperation(scheduledTime, endTime, AnswerSuccess, 0); len(page.Entries) == historyPageEntries {
			fullPages.RecordOperation(scheduledTime, endTime, AnswerSuccess, 0)
		}
		answer := historyAnswer{key: key, readAt: page.ReadAt.Version, hasMore: page.HasMore}
		for _, entry := range slices.Backward(page.Entries) {
			answer.entries.addEvent(entry.Provenance, entry.Write)
		}
		o.mutex.Lock()
		o.pages = append(o.pages, answer)
		o.mutex.Unlock()
		return nil
	})
}

// checkAnswers checks every event and every page against the ledger.
func (o *observers) checkAnswers(readRecords RecordSource) error {
	var group errgroup.Group
	group.Go(func() error { return o.watchers.CheckEvents(readRecords) })
	group.Go(func() error { return checkHistoryAnswers(o.pages, readRecords) })
	return group.Wait()
}

func checkHistoryAnswers(answers []historyAnswer, readRecords RecordSource) error {
	slices.SortFunc(answers, func(first, second historyAnswer) int { return cmp.Compare(first.readAt, second.readAt) })
	// Each key keeps one entry more than a page, which determines has_more.
	newestEntries := map[string][]client.HistoryEntry{}
	for _, answer := range answers {
		newestEntries[answer.key] = nil
	}
	err := readRecords(func(record *ledger.Record) error {
		for _, write := range record.Writes {
			if entries, isRead := newestEntries[string(write.Key)]; isRead {
				entry := client.HistoryEntry{Provenance: getProvenance(record), Write: client.Write{Key: string(write.Key), Value: bytes.Clone(write.Value), Delete: write.Delete}}
				newestEntries[entry.Key] = append(entries[max(len(entries)-historyPageEntries, 0):], entry)
			}
		}
		for ; len(answers) > 0 && answers[0].readAt == record.ID.Version; answers = answers[1:] {
			answer, entries := answers[0], newestEntries[answers[0].key]
			// A busy node may end a page after any entry.
			entryCount := min(max(answer.entries.count, 1), historyPageEntries, len(entries))
			var expected eventDigest
			for _, entry := range entries[len(entries)-entryCount:] {
				expected.addEvent(entry.Provenance, entry.Write)
			}
			if answer.entries != expected || answer.hasMore != (len(entries) > entryCount) {
				return newCheckError("the history of %s at %s has %d entries and has_more=%t, which differ from the ledger's newest %d",
					answer.key, record.ID, answer.entries.count, answer.hasMore, expected.count)
			}
		}
		return nil
	})
	if err == nil && len(answers) > 0 {
		err = newCheckError("the history of %s was read at version %d, which is not in the ledger", answers[0].key, answers[0].readAt)
	}
	return err
}
