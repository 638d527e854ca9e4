package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

// sessionSuffixBytes is what a node appends to the client_id of a request that has a session.
const sessionSuffixBytes = len(ledger.SessionMarker) + ledger.HashedIDDigits

// identityGenerator returns the client ID that the ledger will show for a new terminal, and the secret of its session, if any.
type identityGenerator func() (clientID, secret string)

// generateSessionIdentity follows the Go and Python clients.
func generateSessionIdentity() (clientID, secret string) {
	secret = rand.Text()
	return ledger.FormatSessionID(ledger.FormatClientDate(time.Now()), secret), secret
}

// generateDatedIdentity follows the clients of release 0.2.0.
func generateDatedIdentity() (clientID, secret string) {
	return strings.ToLower(rand.Text()[:16]) + ledger.FormatClientDate(time.Now()), ""
}

// findIdentityGenerator returns the generator that matches the clients which ship with the nodes of cluster.
// The length of an ID counts in every record. It sends one transaction that cannot commit.
func findIdentityGenerator(ctx context.Context, cluster client.Options) (identityGenerator, error) {
	driver, err := NewPlainDriver(cluster, firstAnswerTimeout)
	if err != nil {
		return nil, err
	}
	connection, err := driver.NewConnection(0)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	key := []byte(NewRunID())
	probe := Transaction{RequestNumber: 1, Conditions: []Condition{{Key: key, Value: key}}, Writes: []Write{{Key: key}}}
	probe.ClientID, probe.Session = generateSessionIdentity()
	_, err = connection.Execute(ctx, &probe)
	if failure, isServerError := errors.AsType[*serverError](err); isServerError && failure.Code == string(client.ErrInvalidRequest) {
		return generateDatedIdentity, nil
	} else if err != nil {
		return nil, fmt.Errorf("send a transaction with a session: %w", err)
	}
	return generateSessionIdentity, nil
}
