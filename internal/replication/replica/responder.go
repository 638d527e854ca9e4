package replica

import (
	"errors"

	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// Responder answers rejoin probes while the replica is closed. It opens the WAL at
// the first probe, and must be closed before the replica opens. One goroutine owns it.
type Responder struct {
	options   Options
	log       *wal.Log
	consensus *consensus.Responder
}

// NewResponder performs no I/O. options needs no Scheduler.
func NewResponder(options Options) *Responder {
	return &Responder{options: options}
}

// HandleProbe blocks until the report is sent. After an error, the next call reopens the WAL.
func (r *Responder) HandleProbe(peerID ledger.NodeID, probe rejoin.Probe) (err error) {
	if r.consensus == nil {
		err = r.openLog()
	}
	if err == nil {
		err = r.consensus.HandleProbe(peerID, probe)
	}
	if err != nil {
		return errors.Join(err, r.Close())
	}
	return nil
}

func (r *Responder) openLog() (err error) {
	var recovery wal.Recovery
	if r.log, recovery, err = r.options.openLog(); err == nil {
		r.consensus, err = consensus.NewResponder(r.options.getConsensusOptions(r.log, recovery))
	}
	return err
}

// Close releases the WAL, if it is open.
func (r *Responder) Close() error {
	log := r.log
	if r.log, r.consensus = nil, nil; log == nil {
		return nil
	}
	return log.Close()
}
