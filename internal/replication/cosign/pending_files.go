package cosign

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"hubbard.example/ledgerkv/ledger"
)

// PendingFiles holds the hashes of the copied files that a Confirmer has accepted while a witness was
// missing, so that the voters can confirm them later without another pass over the copy. It is safe for concurrent use.
type PendingFiles struct {
	mutex sync.Mutex
	files []pendingFile
}

type pendingFile struct {
	request   Request
	statement ledger.StateStatement
	sourceID  ledger.NodeID
}

// addFile does nothing if p is nil.
func (p *PendingFiles) addFile(file pendingFile) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !slices.Contains(p.files, file) {
		p.files = append(p.files, file)
	}
}

func (p *PendingFiles) listFiles() []pendingFile {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.files)
}

// ConfirmPendingFiles succeeds if pending has files, and c accepts each. A file may have been
// discarded since, so a contradiction is no verdict on the store. pending may be nil.
func (c *Confirmer) ConfirmPendingFiles(ctx context.Context, pending *PendingFiles) error {
	files := pending.listFiles()
	if len(files) == 0 {
		return errors.New("the hashes of the copied files are unknown")
	}
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	// A voter retains a base once it hashes it, but no delta. So the hashes start first, and are awaited last.
	bases := slices.DeleteFunc(slices.Clone(files), func(file pendingFile) bool { return file.request.IsDelta })
	for _, base := range bases {
		workers.Go(func() { c.PrepareBase(ctx, base.request.Index, base.sourceID) })
	}
	deltas := slices.DeleteFunc(files, func(file pendingFile) bool { return !file.request.IsDelta })
	slices.SortFunc(deltas, func(left, right pendingFile) int { return cmp.Compare(left.request.Index, right.request.Index) })
	for _, file := range append(deltas, bases...) {
		if err := c.confirmStatement(ctx, file.request, file.statement, file.sourceID, ctx.Err); err != nil {
			return err
		}
	}
	return nil
}
