//go:build process

package tests

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// Tokens move among principals while all of them use the same few keys, for commits and refusals.
func TestMovingTokensKeepTheirOutcomesAndGainNoOthers(t *testing.T) {
	t.Parallel()
	const tokenCount, principalCount, stepCount = 4, 3, 600
	ctx, random := newContext(t), rand.New(rand.NewPCG(444, 0))
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	admin, options := connectToCluster(t, c.GetClientOptions()), addWriter(ctx, t, c, "template")
	template, err := admin.GetPrincipal(ctx, "template")
	require.NoError(t, err)
	_, err = admin.Put(ctx, "text", []byte("no number"))
	require.NoError(t, err)
	var senders []*wireClient
	var credentials []client.Credential
	for range tokenCount + principalCount {
		token, credential := client.GenerateToken()
		options.Token = token
		senders, credentials = append(senders, newWireClient(ctx, t, options, c.Nodes[0])), append(credentials, credential)
	}
	holders := []int{0, 0, 1, 2}
	putPrincipal := func(holder int) {
		principal, _ := admin.GetPrincipal(ctx, fmt.Sprint("holder", holder)) // It does not exist at first.
		principal.Name, principal.Grants, principal.Credentials = fmt.Sprint("holder", holder), template.Grants, []client.Credential{credentials[tokenCount+holder]}
		for token, current := range holders {
			if current == holder {
				principal.Credentials = append(principal.Credentials, credentials[token])
			}
		}
		_, err := admin.PutPrincipal(ctx, principal)
		require.NoError(t, err)
	}
	for holder := range principalCount {
		putPrincipal(holder)
	}
	type outcome struct {
		key, line string
		result    wireResult
	}
	// A token inherits the outcomes that each of its principals had when the token left it.
	owned, inherited, sum := make([][]outcome, principalCount), make([][]outcome, tokenCount), 0
	lines := []string{formatAddition("count", ""), formatAddition("count", ""), formatAddition("text", "")}
	for step := range stepCount {
		token := random.IntN(tokenCount)
		if step == stepCount/2 {
			require.NoError(t, errors.Join(c.Nodes[0].Kill(), c.Nodes[0].Start(), c.WaitUntilReady(ctx)))
		}
		if former := holders[token]; random.IntN(12) == 0 {
			inherited[token], holders[token] = append(inherited[token], owned[former]...), (former+1+random.IntN(principalCount-1))%principalCount
			putPrincipal(former)
			putPrincipal(holders[token])
			continue
		}
		key, line := fmt.Sprint("key", step/6+random.IntN(4)), lines[random.IntN(len(lines))]
		actual := senders[token].sendTransaction(line, "Idempotency-Key", key)
		known := slices.DeleteFunc(slices.Concat(inherited[token], owned[holders[token]]), func(other outcome) bool { return other.key != key })
		if index := slices.IndexFunc(known, func(other outcome) bool { return other.line == line }); index >= 0 {
			require.Equal(t, known[index].result, actual, "result of a retry at step %d", step)
			continue
		} else if len(known) > 0 {
			require.Equal(t, "request_conflict", actual.Error.Code, "code of other content at step %d", step)
			continue
		}
		if line == lines[0] {
			sum++
			require.Equal(t, fmt.Sprint(sum), actual.Sums["count"], "result of a first attempt at step %d: %+v", step, actual)
		} else {
			require.NotContains(t, []string{"", "request_conflict"}, actual.Error.Code, "result of a first attempt at step %d", step)
		}
		owned[holders[token]] = append(owned[holders[token]], outcome{key, line, actual})
	}

	// A token passes a principal that has an outcome of its own for the same key and content.
	first := senders[0].sendTransaction(lines[0], "Idempotency-Key", "shared")
	require.NotEqual(t, first, senders[tokenCount+(holders[0]+1)%principalCount].sendTransaction(lines[0], "Idempotency-Key", "shared"))
	for step := range principalCount {
		former := holders[0]
		holders[0] = (former + 1) % principalCount
		putPrincipal(former)
		putPrincipal(holders[0])
		require.Equal(t, first, senders[0].sendTransaction(lines[0], "Idempotency-Key", "shared"), "result at step %d of the round trip", step)
	}
}
