package promotion

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

func TestOnlyASilentOrSupersededClusterLetsASwitchContinueUnchecked(t *testing.T) {
	earlier := &decision{Result: Result{LedgerID: "b12486d9", IsPlanned: true}}
	checkEndpoint := func(endpoint string) error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		target := NewCluster(client.Options{Endpoints: []string{endpoint}}, "ledger")
		defer target.Close()
		// The retries end after the first attempt.
		transport := target.httpClient.Transport
		target.httpClient.Transport = transportFunction(func(request *http.Request) (*http.Response, error) {
			response, err := transport.RoundTrip(request)
			if err != nil {
				cancel()
			}
			return response, err
		})
		return (&promoter{Options: Options{Cluster: target}}).checkContinuation(ctx, earlier)
	}
	for _, row := range []struct {
		status    int
		message   string
		isRefused bool
	}{
		{http.StatusUnauthorized, "", true}, {http.StatusForbidden, "", true}, {http.StatusNotFound, "", true},
		{http.StatusMisdirectedRequest, "this ledger has a successor: ledger 0badc0de", true},
		{http.StatusMisdirectedRequest, "this ledger has a successor: ledger b12486d9", false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(row.status)
			_, _ = io.WriteString(writer, `{"error":{"message":"`+row.message+`"}}`)
		}))
		require.Equal(t, row.isRefused, checkEndpoint(server.URL) != nil, "refusal of the continuation after %+v", row)
		server.Close()
		require.NoError(t, checkEndpoint(server.URL), "a cluster that is gone")
	}
	untrusted := httptest.NewUnstartedServer(http.NotFoundHandler())
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	require.ErrorContains(t, checkEndpoint(untrusted.URL), "certificate")
}

func newTestDecision(name string) *decision {
	return &decision{Promotion: &standby.Promotion{Genesis: &ledger.Genesis{Name: name, Parent: &ledger.Parent{}}, Statement: succession.SignedStatement(name), StateID: "state"}}
}

func newTestPromoter(reports ...standby.Report) *promoter {
	p := &promoter{Standby: &Standby{members: make([]config.Member, 3)}}
	for index := range reports {
		p.voters = append(p.voters, NodeResult[standby.Report]{Value: &reports[index]})
	}
	return p
}

func TestOwnStatementProvesTheDecision(t *testing.T) {
	own := newTestDecision("own")
	accepted := standby.Report{Vote: succession.Vote{Accepted: 1, Statement: "own"}, Promotion: own.Promotion, Summary: "{}"}
	newInformedReport := func(name string) standby.Report {
		return standby.Report{Successor: &succession.Statement{GenesisHash: newTestDecision(name).Promotion.Genesis.ComputeHash().String()}}
	}
	require.Nil(t, newTestPromoter(accepted, accepted).findPublishedPromotion(own))
	require.Nil(t, newTestPromoter(accepted, newInformedReport("other")).findPublishedPromotion(own), "another statement proves the decision")
	expected := &decision{Promotion: own.Promotion, IsDecided: true}
	require.Equal(t, expected, newTestPromoter(accepted, newInformedReport("own")).findPublishedPromotion(nil), "published promotion")
	require.Equal(t, expected, newTestPromoter(newInformedReport("own")).findPublishedPromotion(own), "published promotion of release 0.3.0")
}

func TestPromotionOfRelease030BindsWhileANodeIsSilent(t *testing.T) {
	held, resumed := standby.Report{StateID: "state"}, standby.Report{}
	overtaken := standby.Report{StateID: "state", Vote: succession.Vote{Promised: 1, Accepted: 1}}
	for index, row := range []struct {
		reports   []standby.Report
		isBinding bool
	}{
		{[]standby.Report{held, held}, true}, {[]standby.Report{resumed, held}, true},
		{[]standby.Report{held, held, held}, false}, {[]standby.Report{resumed, resumed}, false}, {[]standby.Report{held, overtaken}, false},
	} {
		p := newTestPromoter(row.reports...)
		p.recorded = newTestDecision("recorded")
		proposal, isBinding := p.findProposal()
		require.Equal(t, []bool{row.isBinding, row.isBinding}, []bool{proposal == p.recorded, isBinding}, "continuation in row %d", index)
	}
}

type transportFunction func(*http.Request) (*http.Response, error)

func (f transportFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request)
}
