package forward

import (
	"encoding/binary"
	"math/rand/v2"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// reservedClient gives request IDs to requests that have none, so that this
// node can resubmit them after an election.
//
// Invariant: it issues at most RetainedOutcomeCount numbers between two moments
// at which none is in flight, so no outcome is evicted before its answer.
type reservedClient struct {
	id              []byte
	lastNumber      uint64
	issuedCount     int
	submissionCount int
}

type reservedClientPool struct {
	random  *rand.Rand
	clients []*reservedClient
}

// assignRequestIDs gives each reserved request of the submission its ID.
func (p *reservedClientPool) assignRequestIDs(submission *Submission) {
	for index := range submission.requests {
		request := &submission.requests[index]
		if !request.Reserved {
			continue
		}
		if submission.reservation == nil {
			submission.reservation = p.acquireClient(len(submission.requests))
		}
		submission.reservation.lastNumber++
		request.ClientID, request.Number = submission.reservation.id, submission.reservation.lastNumber
	}
}

func (p *reservedClientPool) acquireClient(requestCount int) *reservedClient {
	for _, client := range p.clients {
		if client.submissionCount == 0 {
			client.issuedCount = 0
		}
		if client.issuedCount+requestCount <= transaction.RetainedOutcomeCount {
			client.issuedCount += requestCount
			client.submissionCount++
			return client
		}
	}
	id := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, p.random.Uint64()), p.random.Uint64())
	client := &reservedClient{id: id, issuedCount: requestCount, submissionCount: 1}
	p.clients = append(p.clients, client)
	return client
}
