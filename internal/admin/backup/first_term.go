package backup

import (
	"context"
	"os"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// microsecondsPerTerm is far shorter than an election, and keeps terms within 15 decimal digits.
	microsecondsPerTerm = 10
	// termMargin exceeds the elections that a source may lack.
	termMargin = 1 << 20
	// clockTermModulus bounds what one restore with a wrong clock adds to the term. It is 127 days.
	clockTermModulus = 1 << 40
	// recordTermModulus bounds what a clock that is behind the source's newest record adds to that record's time. It is 10.5 s.
	recordTermModulus = 1 << 20
)

// selectFirstTerm returns the time of the restore as a term. No ledger's terms grow as fast as that clock, so
// the result exceeds the terms of every earlier ledger: also those of another restore from the same source.
// If now precedes newestTime, the time of the source's newest record, that is the better lower bound of the time.
//
// Invariant: the result always depends on now, which is all that distinguishes two restores of one source.
func selectFirstTerm(highestTerm ledger.Term, newestTime ledger.Timestamp, now time.Time) ledger.Term {
	clockTerm := ledger.Term(max(now.UnixMicro(), 0) / microsecondsPerTerm)
	term := clockTerm
	if recordTerm := ledger.Term(newestTime / microsecondsPerTerm); clockTerm < recordTerm {
		term = recordTerm + clockTerm%recordTermModulus
	}
	if term > max(highestTerm, termMargin) {
		return term
	}
	// This clock is behind, or that of an earlier restore was ahead.
	return highestTerm + termMargin + clockTerm%clockTermModulus
}

// limitNewestTime lowers p.newestTime to the time at which the sources were last written. A record from a clock that was ahead
// keeps all later record times in the future, and would make a correct clock look behind. It reads nothing unless now is behind.
func (p *parentState) limitNewestTime(ctx context.Context, now time.Time) error {
	if now.UnixMicro() >= int64(p.newestTime) {
		return nil
	}
	var writeMicroseconds int64
	for _, stored := range p.locations {
		writeTime, err := stored.archive.ReadLastWriteTime(ctx)
		if err != nil {
			return err
		}
		writeMicroseconds = max(writeMicroseconds, writeTime.UnixMicro())
	}
	for _, path := range p.lastChunkPaths {
		// A chunk that cannot be inspected has supplied no record.
		if info, err := os.Stat(path); err == nil {
			writeMicroseconds = max(writeMicroseconds, info.ModTime().UnixMicro())
		}
	}
	if writeMicroseconds > 0 {
		p.newestTime = min(p.newestTime, ledger.Timestamp(writeMicroseconds))
	}
	return nil
}
