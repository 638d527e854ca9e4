package replica

import (
	"errors"
	"io"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// Responder answers rejoin probes and log requests while the replica is closed. It opens the WAL at
// the first probe, and must be closed before the replica opens. One goroutine owns it.
type Responder struct {
	options Options
	// files is the open *wal.Log or *wal.Salvage, or nil.
	files       io.Closer
	consensus   *consensus.Responder
	usesSalvage bool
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

// SetSalvage closes the WAL, and selects whether to answer from its readable blocks; see consensus.NewSalvageResponder.
func (r *Responder) SetSalvage(usesSalvage bool) error {
	r.usesSalvage = usesSalvage
	return r.Close()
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

func (r *Responder) openSalvage() error {
	fileSystem := r.options.Store.FS
	salvage, err := wal.OpenSalvage(fileSystem, fileSystem.PathJoin(r.options.Store.DataDirectory, datadir.WALDirectoryName))
	if err != nil {
		return err
	}
	r.files = salvage
	r.consensus, err = consensus.NewSalvageResponder(r.options.getConsensusOptions(nil, wal.Recovery{}), salvage)
	return err
}

func (r *Responder) openLog() error {
	if r.usesSalvage {
		return r.openSalvage()
	}
	newResponder := consensus.NewResponder
	if r.options.WAL.IsReadOnly {
		newResponder = consensus.NewReadOnlyResponder
	}
	log, recovery, err := r.options.openLog()
	if err == nil {
		r.files = log
		r.consensus, err = newResponder(r.options.getConsensusOptions(log, recovery))
	}
	return err
}

// Close releases the WAL, if it is open.
func (r *Responder) Close() error {
	files := r.files
	if r.files, r.consensus = nil, nil; files == nil {
		return nil
	}
	return files.Close()
}
