package cosign

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// Path is the route of a Service on the peer port.
	Path           = "/cosign/v1/hash"
	queryFormat    = "index=%d&priority=%d&delta=%t"
	maxAnswerBytes = 1 << 10
	// stallDetectionHeader makes a node of release 0.2.0 wait for a pending hash without a time limit.
	stallDetectionHeader = "Ledgerkv-Detects-Stalls"
)

// ServeHTTP answers the requests of NewAskFunc.
func (s *Service) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	var request Request
	_, err := fmt.Sscanf(httpRequest.URL.RawQuery, queryFormat, &request.Index, &request.Priority, &request.IsDelta)
	if err != nil || request.Priority < PriorityNone || request.Priority > PriorityRebuild {
		http.Error(writer, fmt.Sprintf("query is %.80q, expected %q with a priority of 0 to %d", httpRequest.URL.RawQuery, queryFormat, PriorityRebuild), http.StatusBadRequest)
		return
	}
	answer, err := s.AnswerRequest(httpRequest.Context(), request)
	switch {
	case errors.Is(err, store.ErrNotRetained):
		refusalNotRetained.WriteResponse(writer)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		writer.Header().Set(stallDetectionHeader, "1")
		_, _ = writer.Write(answer.encodeAnswer()) // The peer detects a truncated body.
	}
}

// NewAskFunc returns the AskFunc that uses get, which has the form of transport.Transport.Get.
func NewAskFunc(get func(ctx context.Context, id ledger.NodeID, path string, header http.Header) (*http.Response, error)) AskFunc {
	return func(ctx context.Context, id ledger.NodeID, request Request) (Answer, error) {
		response, err := get(ctx, id, fmt.Sprintf(Path+"?"+queryFormat, request.Index, request.Priority, request.IsDelta), nil)
		if err != nil {
			return Answer{}, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
		if err != nil {
			return Answer{}, err
		}
		if response.StatusCode != http.StatusOK {
			return Answer{}, decodeRefusal(response.StatusCode, body)
		}
		return decodeAnswer(body)
	}
}

func (a Answer) encodeAnswer() []byte {
	body := transaction.AppendID(codec.AppendBool(nil, a.IsPending), a.Statement.ID)
	return codec.AppendBytes(append(append(body, a.Statement.Root[:]...), a.Statement.StateHash[:]...), a.Signature)
}

func decodeAnswer(body []byte) (Answer, error) {
	decoder := codec.NewDecoder(body)
	answer := Answer{IsPending: decoder.ReadBool(), Statement: ledger.StateStatement{ID: transaction.ReadID(&decoder)}}
	copy(answer.Statement.Root[:], decoder.ReadFixed(len(ledger.Hash{})))
	copy(answer.Statement.StateHash[:], decoder.ReadFixed(len(ledger.Hash{})))
	answer.Signature = decoder.ReadBytes()
	if err := decoder.Finish(); err != nil {
		return Answer{}, fmt.Errorf("decode state hash: %w", err)
	}
	return answer, nil
}
