package bench

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

type consistency uint8

const (
	readLinearizable consistency = iota
	readSession
)

// runRead measures one read and checks that it does not go backwards: a
// linearizable read for any terminal, a session read for this one.
func (t *terminal) runRead(level consistency, scheduledTime time.Duration, read func() (Page, error)) (Page, error) {
	minVersion := t.sessionID.Version
	if level == readLinearizable {
		minVersion = ledger.Version(t.highestVersion.Load())
	}
	page, err := read()
	if err != nil {
		t.phase.reads.RecordOperation(scheduledTime, t.phase.getElapsed(), AnswerUnknown, 0)
		return page, fmt.Errorf("read: %w", err)
	}
	t.phase.reads.RecordOperation(scheduledTime, t.phase.getElapsed(), AnswerSuccess, page.RetryCount)
	if page.ReadAt.Version < minVersion {
		return page, newCheckError("a read went backwards: read_at is %s after version %d was seen", page.ReadAt, minVersion)
	}
	t.noteCommittedID(page.ReadAt)
	return page, nil
}

// getKey returns the zero content if key is absent.
func (t *terminal) getKey(ctx context.Context, key keyIndex, level consistency, scheduledTime time.Duration) (content, error) {
	var minID ledger.TransactionID
	if level == readSession {
		minID = t.sessionID
	}
	t.scratch = t.keys.appendKey(t.scratch[:0], key)
	page, err := t.runRead(level, scheduledTime, func() (Page, error) { return t.connection.Get(ctx, t.scratch, minID) })
	if err != nil {
		return content{}, err
	}
	if err := t.observeRange(page, key, key+1); err != nil || len(page.Items) == 0 {
		return content{}, err
	}
	return decodeValue(page.Items[0].Value), nil
}

// scanClass reads one page of the keys of class that follow startAfter.
func (t *terminal) scanClass(ctx context.Context, class *keyClass, startAfter keyIndex, scheduledTime time.Duration) error {
	t.scratch = t.keys.appendKey(t.scratch[:0], startAfter)
	page, err := t.runRead(readLinearizable, scheduledTime, func() (Page, error) {
		return t.connection.Scan(ctx, []byte(class.prefix), t.scratch, scanLimit)
	})
	if err != nil {
		return err
	}
	return t.observeRange(page, startAfter+1, class.getEnd())
}

// observeRange records a page that starts at index first and, unless it has
// more, covers every index below end.
func (t *terminal) observeRange(page Page, first, end keyIndex) (err error) {
	for _, item := range page.Items {
		if first, err = t.observeItem(item, page.ReadAt.Version, first, end); err != nil {
			return err
		}
	}
	if !page.HasMore {
		t.observeAbsence(page.ReadAt.Version, first, end)
	}
	return nil
}

// observeItem records item, and the absence of the keys from first up to it.
// It returns the index that follows item.
func (t *terminal) observeItem(item Item, readAt ledger.Version, first, end keyIndex) (keyIndex, error) {
	key, isKnown := t.keys.parseKey(item.Key)
	if !isKnown || key < first || key >= end {
		return 0, newCheckError("a read at version %d returned key %.100q, which is unknown, out of order or outside the requested range", readAt, item.Key)
	}
	value := decodeValue(item.Value)
	if t.scratch = t.keys.appendValue(t.scratch[:0], key, value); !bytes.Equal(item.Value, t.scratch) {
		return 0, newCheckError("a read at version %d returned a value of %s that no request wrote", readAt, item.Key)
	}
	t.observeAbsence(readAt, first, key)
	t.session.observations = append(t.session.observations, observation{readAt: readAt, version: item.Version, writer: value.writer, key: key})
	return key + 1, nil
}

func (t *terminal) observeAbsence(readAt ledger.Version, first, end keyIndex) {
	for key := first; key < end; key++ {
		t.session.observations = append(t.session.observations, observation{readAt: readAt, key: key})
	}
}
