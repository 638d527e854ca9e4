package replica

import (
	"errors"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// Responder answers rejoin probes and log requests while the replica is closed. It opens the WAL at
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

// IsResponderMessage reports whether message is one that HandleMessage takes.
func IsResponderMessage(message []byte) bool {
	return len(message) > 0 && (cluster.MessageKind(message[0]) == cluster.ProbeMessage || cluster.MessageKind(message[0]) == cluster.LogRequestMessage)
}

// HandleMessage blocks until the answer is sent, and drops a malformed message. After an error, the next call reopens the WAL.
func (r *Responder) HandleMessage(peerID ledger.NodeID, message []byte) error {
	if cluster.MessageKind(message[0]) == cluster.ProbeMessage {
		if probe, err := rejoin.DecodeProbe(message[1:]); err == nil {
			return r.HandleProbe(peerID, probe)
		}
	} else if request, err := consensus.DecodeLogRequest(message[1:]); err == nil {
		return r.useLog(func() error { return r.consensus.HandleLogRequest(peerID, request) })
	}
	return nil
}

// HandleProbe is HandleMessage for a decoded probe.
func (r *Responder) HandleProbe(peerID ledger.NodeID, probe rejoin.Probe) error {
	return r.useLog(func() error { return r.consensus.HandleProbe(peerID, probe) })
}

// StopWriting lets a Responder whose WAL is closed answer without any disk space; see consensus.NewReadOnlyResponder.
func (r *Responder) StopWriting() {
	r.options.WAL.IsReadOnly = true
}

func (r *Responder) useLog(use func() error) (err error) {
	if r.consensus == nil {
		err = r.openLog()
	}
	if err == nil {
		err = use()
	}
	if err != nil {
		return errors.Join(err, r.Close())
	}
	return nil
}

func (r *Responder) openLog() (err error) {
	var recovery wal.Recovery
	newResponder := consensus.NewResponder
	if r.options.WAL.IsReadOnly {
		newResponder = consensus.NewReadOnlyResponder
	}
	if r.log, recovery, err = r.options.openLog(); err == nil {
		r.consensus, err = newResponder(r.options.getConsensusOptions(r.log, recovery))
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
