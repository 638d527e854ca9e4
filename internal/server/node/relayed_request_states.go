package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// relayedRequestStatesPath takes the parameters principal, client and number once per key, and answers one transaction.RequestState byte per key.
	relayedRequestStatesPath = "/request-states/v1"
	// maxRequestKeyQueryBytes, plus one key, is below the peer port's header limit.
	maxRequestKeyQueryBytes = 8 << 10
)

// encodeRequestKeys returns the query for the first keyCount of keys.
func encodeRequestKeys(keys []service.RequestKey) (query []byte, keyCount int) {
	for ; keyCount < len(keys) && len(query) < maxRequestKeyQueryBytes; keyCount++ {
		key := keys[keyCount]
		query = fmt.Appendf(query, "principal=%s&client=%s&number=%d&", url.QueryEscape(string(key.Principal)), url.QueryEscape(string(key.ClientID)), key.Number)
	}
	return query, keyCount
}

func decodeRequestKeys(query url.Values) ([]service.RequestKey, error) {
	principals, clientIDs, numbers := query["principal"], query["client"], query["number"]
	if len(principals) != len(numbers) || len(clientIDs) != len(numbers) {
		return nil, errors.New("the parameters principal, client and number have different counts")
	}
	keys := make([]service.RequestKey, len(numbers))
	for index := range keys {
		number, err := strconv.ParseUint(numbers[index], 10, 64)
		if err != nil {
			return nil, err
		}
		keys[index] = service.RequestKey{Principal: []byte(principals[index]), ClientID: []byte(clientIDs[index]), Number: number}
	}
	return keys, nil
}

func (n *Node) serveRequestStates(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	keys, err := decodeRequestKeys(request.URL.Query())
	if err != nil {
		return err
	}
	if _, err := n.waitUntilCurrent(ctx); err != nil {
		return err
	}
	states, err := n.ledger.GetRequestStates(ctx, keys)
	if err != nil {
		return err
	}
	body := make([]byte, len(states))
	for index, state := range states {
		body[index] = byte(state)
	}
	_, _ = writer.Write(body) // The peer detects a truncated body.
	return nil
}

// GetRelayedRequestStates implements service.LedgerBackend.
func (s *ledgerService) GetRelayedRequestStates(ctx context.Context, keys []service.RequestKey) (states []transaction.RequestState, err error) {
	isRouteMissing := false
	err = s.node.queryRelay(ctx, func(relayID ledger.NodeID) error {
		for len(states) < len(keys) {
			query, keyCount := encodeRequestKeys(keys[len(states):])
			response, err := s.node.transport.Get(ctx, relayID, relayedRequestStatesPath+"?"+string(query), nil)
			if err != nil {
				return err
			}
			body, err := io.ReadAll(io.LimitReader(response.Body, int64(keyCount)+1))
			_ = response.Body.Close()
			if isRouteMissing = response.StatusCode == http.StatusNotFound; isRouteMissing {
				return nil
			} else if err != nil || response.StatusCode != http.StatusOK || len(body) != keyCount {
				return fmt.Errorf("the response has status %d and lacks the states of %d requests", response.StatusCode, keyCount)
			}
			for _, state := range body {
				states = append(states, transaction.RequestState(state))
			}
		}
		return nil
	})
	if isRouteMissing {
		return s.GetRequestStates(ctx, keys)
	}
	return states, err
}
