package httpapi

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
)

// storeRecord gives record to the table and to the backend, so that the conditions of a change hold.
func (f *fixture) storeRecord(record access.Record) {
	f.applyRecord(record)
	f.backend.inspectState(func() {
		clear(f.backend.items)
		for _, principal := range f.principals.ListPrincipals() {
			key := transaction.GetPrincipalKey(principal.Name)
			f.backend.items[string(key)] = transaction.Item{Key: key, Value: principal.Encode(), ID: principal.ID}
		}
	})
}

// getStoredRecord returns the record that the last change wrote to the backend.
func (f *fixture) getStoredRecord(name string) (record access.Record) {
	var err error
	f.backend.inspectState(func() {
		record, err = access.DecodeRecord(f.backend.items[string(transaction.GetPrincipalKey(name))].Value)
	})
	require.NoError(f.t, err)
	return record
}

func (f *fixture) replaceRecord(caller string, record access.Record) response {
	change := service.VersionedPrincipal{Record: record}
	if previous := f.principals.GetPrincipal(record.Name); previous != nil {
		change.TransactionID = previous.ID
	}
	body, err := json.Marshal(change)
	require.NoError(f.t, err)
	return f.sendAs(caller, "PUT", "/v1/principals/"+record.Name, string(body))
}

// In the model, only tokens work: every common name is mistyped, and every pinned certificate has expired.
func TestNoChangeOfPrincipalsLocksTheAdminsOut(t *testing.T) {
	for seed := range uint64(20) {
		random, f := rand.New(rand.NewPCG(seed, 2)), startAuthenticatedFixture(t)
		records := map[string]access.Record{"admin": newTokenRecord("admin", access.Grant{Rights: access.Admin})}
		f.storeRecord(records["admin"])
		listAdmins := func() (names []string) {
			for name, record := range records {
				if !record.Revoked && record.Grants[0].Rights == access.Admin && record.Credentials[0].TokenSHA256 != "" {
					names = append(names, name)
				}
			}
			return slices.Sorted(slices.Values(names))
		}
		for step := range 20 {
			admins, name := listAdmins(), []string{"admin", "second", "third"}[random.IntN(3)]
			caller, previous := admins[random.IntN(len(admins))], records[name]
			if previous.Revoked {
				continue
			}
			record := newTokenRecord(name, access.Grant{Rights: []access.Rights{access.Admin, access.Admin, access.Read}[random.IntN(3)]})
			record.Credentials[0] = []access.Credential{record.Credentials[0], {CommonName: name}, {CertificateSHA256: access.ComputeHash([]byte(name))}}[random.IntN(3)]
			if record.Credentials[0].CertificateSHA256 != "" && slices.ContainsFunc(f.principals.ListPrincipals(), func(other *access.Principal) bool {
				return !other.Revoked && other.Credentials[0].CommonName != ""
			}) {
				continue // Such a pin needs cluster version 3.
			}
			var result response
			if previous.Name != "" && random.IntN(5) == 0 {
				record, result = access.Record{Name: name, Revoked: true}, f.sendAs(caller, "DELETE", "/v1/principals/"+name, "")
			} else {
				result = f.replaceRecord(caller, record)
			}
			if records[name] = record; len(listAdmins()) == 0 {
				require.Equal(t, http.StatusConflict, result.statusCode, "a lockout, seed %d, step %d: %s", seed, step, result.body)
				records[name] = previous
			} else {
				require.Equal(t, http.StatusOK, result.statusCode, "seed %d, step %d: %s", seed, step, result.body)
				f.storeRecord(record)
			}
		}
	}
}

func TestAbsentRateLimitIsKept(t *testing.T) {
	f, limited := startAuthenticatedFixture(t), newTokenRecord("gate", access.Grant{Rights: access.Read})
	limited.RateLimit.RequestsPerSecond = 2
	f.storeRecord(newTokenRecord("admin", access.Grant{Rights: access.Admin}))
	f.storeRecord(limited)
	f.replaceRecord("admin", newTokenRecord("gate", limited.Grants...)).requireError(400, "invalid_request", "refused", "to remove the limit")
	require.Equal(t, http.StatusOK, f.replaceRecord("admin", newTokenRecord("gate", access.Grant{Rights: access.Write})).statusCode)
	require.Equal(t, limited.RateLimit, f.getStoredRecord("gate").RateLimit, "the limit after a change without the field")

	f.storeRecord(limited)
	body := fmt.Sprintf(`{"transaction_id":"%s","credentials":[{"common_name":"gate"}],"rate_limit":{}}`, f.principals.GetPrincipal("gate").ID)
	require.Equal(t, http.StatusOK, f.sendAs("admin", "PUT", "/v1/principals/gate", body).statusCode)
	require.Zero(t, f.getStoredRecord("gate").RateLimit)
}

func TestEveryRouteForAnyRightAcceptsCreate(t *testing.T) {
	for _, route := range startFixture(t).server.routes {
		if rights := route.operation.Rights; rights&access.AllRights == access.AllRights {
			require.NotZero(t, rights&access.Create, "the right create for %s", route.pattern)
		}
	}
}

func TestChosenIDIsNoEntryOfAnEarlierOutbox(t *testing.T) {
	f := startAuthenticatedFixture(t, newTokenRecord("scanner", access.Grant{Rights: access.Write}))
	for clientID, number := range map[string]int64{"desk.7": time.Now().UnixMilli(), "10.0.0.7": 1, "customsinspector.7": 1000} {
		body := fmt.Sprintf(`{"client_id":%q,"request_number":%d,"legacy_outbox":true,"first_ledger":%q,"writes":[{"key":"k","value":"v"}]}`, clientID, number, strings.Repeat("a", 32))
		result := f.sendAs("scanner", "POST", "/v1/transactions", body)
		require.Contains(t, result.body, "is a chosen ID")
	}
}

// A loaded machine only lowers the rate, so the bound holds at any speed.
func TestRequestsWithoutACredentialShareOneRate(t *testing.T) {
	const connectionCount = 8
	const maxRate, maxBurst = 5000 + 2*connectionCount, 256 + 32*connectionCount
	f := startTLSFixture(t, time.Hour)
	requests := []string{"GET /healthz", "GET /readyz", "GET /v1/status", "GET /unknown", "PUT /v1/kv/key", "POST /healthz"}
	for _, request := range requests {
		const requestCount = 200
		var senders sync.WaitGroup
		var connections []*tls.Conn
		for range connectionCount {
			connections = append(connections, tls.Client(f.dialServer(), f.options.TLSConfig))
			require.NoError(t, connections[len(connections)-1].Handshake())
		}
		startTime := time.Now()
		for _, connection := range connections {
			senders.Go(func() {
				defer connection.NetConn().Close()
				_, err := io.WriteString(connection, strings.Repeat(request+" HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n", requestCount))
				for index, input := 0, bufio.NewReader(connection); index < requestCount && err == nil; index++ {
					var response *http.Response
					if response, err = http.ReadResponse(input, nil); err == nil {
						err = response.Body.Close()
					}
				}
				if err != nil {
					t.Errorf("%s: %v", request, err)
				}
			})
		}
		senders.Wait()
		require.LessOrEqual(t, float64(connectionCount*requestCount), maxBurst+maxRate*time.Since(startTime).Seconds(), "responses to %s", request)
	}
}

func TestNoRouteWithoutACredentialReservesMemory(t *testing.T) {
	for _, route := range startFixture(t).server.routes {
		// A step of a promotion checks its signature before it reads the body.
		if route.operation.Scope == service.ScopePublic && !strings.HasPrefix(route.pattern, "/v1/promotion/") {
			require.Less(t, route.maxBodyBytes, exemptBodyBytes, "the body of %s", route.pattern)
		}
	}
}
