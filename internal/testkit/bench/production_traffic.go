package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
)

const (
	documentWriterCount = 4
	// receiptReaderCount allows for the second that a receipt may wait for its checkpoint.
	receiptReaderCount = 100
)

func (p *production) addDocumentWriters() (err error) {
	if p.DocumentRate == 0 {
		return nil
	}
	p.documentWriters, err = p.load.addTerminals(documentWriterCount, newPutWorkload(p.load.history.keys.documents.drawKey), 1)
	for _, writer := range p.documentWriters {
		writer.arrivals.meanInterval = getMeanInterval(documentWriterCount, p.DocumentRate)
	}
	return err
}

// writeDocuments has a phase of its own, which keeps the documents out of the handoffs' figures.
func (p *production) writeDocuments(ctx context.Context, measured *phase) error {
	options := p.load.options
	documents := newPhase(options.Warmup, options.Duration)
	documents.startTime = measured.startTime
	ctx, cancel := context.WithDeadline(ctx, measured.startTime.Add(measured.endTime+options.DrainTimeout))
	defer cancel()
	err := runTerminals(ctx, p.documentWriters, documents, (*terminal).runPhase)
	p.result.Documents = documents.writes.GetStatistics()
	return err
}

// readReceipts verifies the receipts of handoffs that are drawn from the whole run so far.
func (p *production) readReceipts(ctx context.Context, measured *phase) error {
	options, recorded := p.load.options, p.load.history
	receipts := NewRecorder(options.Warmup, options.Duration)
	group, ctx := errgroup.WithContext(ctx)
	for index := 0; p.ReceiptRate > 0 && index < receiptReaderCount; index++ {
		random, matcher := rand.New(rand.NewPCG(^options.Seed, uint64(index))), &recordMatcher{rebuilt: request{keys: recorded.keys}}
		arrivals := arrivalProcess{random: random, meanInterval: getMeanInterval(receiptReaderCount, p.ReceiptRate)}
		group.Go(func() error {
			return p.observers.runReader(ctx, index, "receipt-rate", arrivals, measured, func(connection *client.Client, scheduledTime time.Duration) error {
				handoff := recorded.sessions[random.IntN(options.TerminalCount)].drawCommitted(random)
				if handoff.id.IsZero() {
					return nil
				}
				receipt, err := connection.GetReceipt(ctx, handoff.id)
				if err != nil {
					return fmt.Errorf("read the receipt of %s: %w", handoff.id, err)
				}
				receipts.RecordOperation(scheduledTime, measured.getElapsed(), AnswerSuccess, 0)
				record, _, err := receipt.Verify(p.genesis)
				if err != nil {
					return newCheckError("the receipt of %s is invalid: %v", handoff.id, err)
				}
				return matcher.checkRecord(record, handoff)
			})
		})
	}
	err := group.Wait()
	p.result.Receipts = receipts.GetStatistics()
	return err
}
