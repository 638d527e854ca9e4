package cosign

import (
	"context"
	"errors"
	"sync"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// errSilentVoter reports a voter that has left a request unanswered for pollTimeout, and has answered no probe since.
var errSilentVoter = errors.New("no answer within " + pollTimeout.String())

// silenceKey separates the kinds of request: a voter with a stalled disk can answer about a base from memory, but not about a delta.
type silenceKey struct {
	voterID ledger.NodeID
	isDelta bool
}

// silenceProbe is a background request whose answer ends a voter's silence.
type silenceProbe struct {
	startedAt time.Time
	done      chan struct{}
}

// silentVoters limits the wait for a voter that does not answer to one pollTimeout for all files.
// The zero value is ready, and safe for concurrent use.
type silentVoters struct {
	mutex sync.Mutex
	// probes has a key for each silent voter. The value is nil while no probe runs.
	probes map[silenceKey]*silenceProbe
}

// wrapAskFunc returns an AskFunc for pollVoters. It asks a silent voter only after that has
// answered a probe, and waits for the first answerTimeout of each probe. Probes end with probeContext.
func (s *silentVoters) wrapAskFunc(probeContext context.Context, ask AskFunc) AskFunc {
	return func(ctx context.Context, id ledger.NodeID, request Request) (Answer, error) {
		key := silenceKey{id, request.IsDelta}
		if probe := s.startProbe(probeContext, key, ask, request); probe != nil {
			select {
			case <-probe.done:
			case <-ctx.Done():
			case <-time.After(answerTimeout - time.Since(probe.startedAt)):
			}
			if s.isSilent(key) {
				return Answer{}, errSilentVoter
			}
		}
		answer, err := ask(ctx, id, request)
		if err != nil && hasReachedDeadline(ctx) {
			s.recordTimeout(key)
			return Answer{}, errSilentVoter
		}
		return answer, err
	}
}

// startProbe returns the only running probe of a silent voter, or nil for another voter.
func (s *silentVoters) startProbe(ctx context.Context, key silenceKey, ask AskFunc, request Request) *silenceProbe {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running, isSilent := s.probes[key]; !isSilent || running != nil {
		return running
	}
	probe := &silenceProbe{startedAt: time.Now(), done: make(chan struct{})}
	s.probes[key] = probe
	go func() {
		defer close(probe.done)
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		_, err := ask(ctx, key.voterID, request)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err != nil && (ctx.Err() != nil || hasReachedDeadline(ctx)) {
			s.probes[key] = nil
		} else {
			delete(s.probes, key)
		}
	}()
	return probe
}

func (s *silentVoters) isSilent(key silenceKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, found := s.probes[key]
	return found
}

func (s *silentVoters) recordTimeout(key silenceKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.probes == nil {
		s.probes = map[silenceKey]*silenceProbe{}
	}
	if _, found := s.probes[key]; !found {
		s.probes[key] = nil
	}
}

// hasReachedDeadline reads the clock, because pollVoters can cancel ctx at its deadline before that expires it.
func hasReachedDeadline(ctx context.Context) bool {
	deadline, found := ctx.Deadline()
	return found && !time.Now().Before(deadline)
}
