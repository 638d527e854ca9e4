package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

const (
	scanPagesPerSecond = 10
	maxScanPageLimit   = 5000
)

// stateDigest summarizes a set of keys with their writers and versions, in any order.
type stateDigest struct {
	keyCount int
	sum      uint64
}

func (d *stateDigest) addKey(key keyIndex, writer writerID, version ledger.Version) {
	if writer == datasetWriter {
		version = 0 // The history does not hold the load.
	}
	d.keyCount++
	d.sum += mixBits(mixBits(mixBits(uint64(key)+1)+uint64(writer)) + uint64(version))
}

// newDigestCheck compares actual with the state at version, through lastKey unless that is empty.
func newDigestCheck(description string, version ledger.Version, lastKey string, actual stateDigest) stateCheck {
	return stateCheck{version, func(state *model) error {
		var expected stateDigest
		var name []byte
		for _, current := range state.revisions {
			if current.getVisibleWriter() == 0 {
				continue
			}
			if lastKey != "" {
				if name = state.recorded.keys.appendKey(name[:0], current.key); string(name) > lastKey {
					continue
				}
			}
			expected.addKey(current.key, current.writer, current.version)
		}
		if actual != expected {
			return newCheckError("%s has %d keys with digest %x, expected %d with digest %x", description, actual.keyCount, actual.sum, expected.keyCount, expected.sum)
		}
		return nil
	}}
}

// stateScan is one pass over a range of keys.
type stateScan struct {
	keys      *keyspace
	remaining client.ScanOptions
	// lastKey, unless empty, ends the range.
	lastKey string
	digest  stateDigest
}

// readPage checks the order and the values of the next page, and returns what the state must confirm.
func (s *stateScan) readPage(ctx context.Context, connection *client.Client) (client.Page, []observation, error) {
	page, err := connection.Scan(ctx, s.remaining)
	if err != nil {
		return page, nil, fmt.Errorf("scan after %q: %w", s.remaining.StartAfter, err)
	}
	if end := slices.IndexFunc(page.Items, func(item client.Item) bool { return item.Key > s.lastKey }); s.lastKey != "" && end >= 0 {
		page.Items, page.HasMore = page.Items[:end], false
	}
	// The holds of addHoldRule sort after every key of the load.
	if end := slices.IndexFunc(page.Items, func(item client.Item) bool { return strings.HasPrefix(item.Key, holdKeyPrefix) }); end >= 0 {
		page.Items, page.HasMore = page.Items[:end], false
	}
	observations, err := s.addPage(page)
	return page, observations, err
}

func (s *stateScan) addPage(page client.Page) ([]observation, error) {
	observations := make([]observation, len(page.Items))
	var expected []byte
	for index, item := range page.Items {
		key, isKnown := s.keys.parseKey([]byte(item.Key))
		if !isKnown || item.Key <= s.remaining.StartAfter {
			return nil, newCheckError("a scan at %s returned key %.100q, which is unknown or does not follow %.100q", page.ReadAt, item.Key, s.remaining.StartAfter)
		}
		value := decodeValue(item.Value)
		if expected = s.keys.appendValue(expected[:0], key, value); !bytes.Equal(item.Value, expected) {
			return nil, newCheckError("a scan at %s returned a value of %s that no request wrote", page.ReadAt, item.Key)
		}
		observations[index] = observation{readAt: page.ReadAt.Version, version: item.TransactionID.Version, writer: value.writer, key: key}
		s.digest.addKey(key, value.writer, item.TransactionID.Version)
		s.remaining.StartAfter = item.Key
	}
	s.remaining.StartAfter = page.NextStartAfter
	return observations, nil
}

// supportsScanAsOf is false for release 0.1.0.
func supportsScanAsOf(ctx context.Context, connection *client.Client) (bool, error) {
	page, err := connection.Scan(ctx, client.ScanOptions{Limit: 1})
	if err != nil {
		return false, err
	}
	if _, err = connection.Scan(ctx, client.ScanOptions{Limit: 1, AsOf: page.ReadAt}); errors.Is(err, client.ErrInvalidRequest) {
		return false, nil
	}
	return true, err
}

// scanContinuously reads every key at one version, again and again, at ScanRate.
func (p *production) scanContinuously(ctx context.Context, measured *phase) error {
	if p.ScanRate == 0 {
		return nil
	}
	connection, err := client.New(p.cluster.GetClientOptions())
	if err != nil {
		return err
	}
	defer connection.Close()
	options, figures := p.load.options, &ScanResult{}
	if figures.IsAtOneVersion, err = supportsScanAsOf(ctx, connection); err != nil {
		return fmt.Errorf("scan with as_of: %w", err)
	} else if !figures.IsAtOneVersion {
		p.addNote("the nodes have no scans with as_of, so each page has its own version, and only the keys that it returned are checked")
	}
	start := stateScan{keys: p.load.history.keys, remaining: client.ScanOptions{Limit: min(p.ScanRate/scanPagesPerSecond+1, maxScanPageLimit)}}
	scan, pages := start, NewRecorder(options.Warmup, options.Duration)
	finishPass := func() {
		if asOf, lastKey := scan.remaining.AsOf, scan.remaining.StartAfter; !asOf.IsZero() {
			p.scanChecks = append(p.scanChecks, newDigestCheck(fmt.Sprintf("the scan as of %s", asOf), asOf.Version, lastKey, scan.digest))
		}
		scan = start
	}
	for due := time.Duration(0); max(due, measured.getElapsed()) < measured.endTime && sleepUntil(ctx, measured.startTime.Add(due)); {
		startTime := measured.getElapsed()
		page, observations, err := scan.readPage(ctx, connection)
		if err != nil {
			return err
		}
		if pages.RecordOperation(startTime, measured.getElapsed(), AnswerSuccess, 0); startTime >= options.Warmup {
			figures.KeysPerSecond += float64(len(page.Items)) / options.Duration.Seconds()
		}
		due += time.Duration(len(page.Items)) * time.Second / time.Duration(p.ScanRate)
		if figures.IsAtOneVersion {
			scan.remaining.AsOf = page.ReadAt
		} else {
			p.scanChecks = append(p.scanChecks, newObservationCheck(page.ReadAt.Version, observations))
		}
		if !page.HasMore {
			figures.PassCount++
			finishPass()
		}
	}
	finishPass()
	figures.Pages, p.result.Scan = pages.getLatencyBetween(0, options.Duration), figures
	return nil
}

// readFinalDigest scans every key, in parallel by the first letter of its ID. No terminal may run.
func (p *production) readFinalDigest(ctx context.Context) (total stateDigest, err error) {
	keys := p.load.history.keys
	// The first range and the last are open, so that a foreign key is found too.
	boundaries := []string{""}
	for _, class := range keys.classes {
		for letter := 'A'; letter <= 'Z'; letter++ {
			boundaries = append(boundaries, class.prefix+string(letter))
		}
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(stateReaderCount)
	for index, boundary := range boundaries {
		group.Go(func() error {
			connection, err := client.New(p.observers.getClientOptions(index))
			if err != nil {
				return err
			}
			defer connection.Close()
			scan := stateScan{keys: keys, remaining: client.ScanOptions{StartAfter: boundary, Limit: maxScanPageLimit}}
			if index+1 < len(boundaries) {
				scan.lastKey = boundaries[index+1]
			}
			for page := (client.Page{HasMore: true}); page.HasMore; {
				if page, _, err = scan.readPage(ctx, connection); err != nil {
					return fmt.Errorf("read the final state: %w", err)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.keyCount, total.sum = total.keyCount+scan.digest.keyCount, total.sum+scan.digest.sum
			return nil
		})
	}
	err = group.Wait()
	return total, err
}
