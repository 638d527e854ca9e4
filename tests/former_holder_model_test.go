//go:build process

package tests

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// keyedCaller presents credentials, of which the first with a holder decides its principal.
type keyedCaller struct {
	*wireClient
	credentials []client.Credential
	// losses holds each principal to which credentials ceased to resolve, oldest first.
	losses []principalLoss
}

type principalLoss struct {
	name string
	step int
}

type keyedOutcome struct {
	line   string
	result wireResult
	step   int
}

// keyModel states the rule of decision 470 in terms of steps.
type keyModel struct {
	holders map[client.Credential]string
	// outcomes is indexed by principal and key.
	outcomes map[[2]string]keyedOutcome
	// All batches from constantTimeStep on have the same time.
	constantTimeStep int
}

func (m *keyModel) resolvePrincipal(caller *keyedCaller) (name string) {
	for _, credential := range caller.credentials {
		name = cmp.Or(name, m.holders[credential])
	}
	return name
}

// predictAnswer returns the kind of the expected answer, and the result of a retry.
func (m *keyModel) predictAnswer(caller *keyedCaller, key, line string) (kind string, _ wireResult) {
	kind = "execution"
	for _, loss := range append(slices.Clone(caller.losses), principalLoss{m.resolvePrincipal(caller), math.MaxInt}) {
		outcome, exists := m.outcomes[[2]string{loss.name, key}]
		switch {
		case !exists:
		case outcome.result.Error.Code != "" && min(outcome.step, loss.step) >= m.constantTimeStep && loss.step != math.MaxInt:
			if outcome.line == line {
				kind = "unknown"
			}
		case outcome.step > loss.step:
		case outcome.line == line:
			return "retry", outcome.result
		case kind != "unknown":
			kind = "conflict"
		}
	}
	return kind, wireResult{}
}

// setClockOffset shifts the wall clock of the node's process until it exits.
func setClockOffset(t *testing.T, node *localcluster.Node, offset time.Duration) {
	processID, err := node.GetProcessID()
	require.NoError(t, err)
	command := exec.Command("python3", "-B", "-c", fmt.Sprintf("from slow_clock_backdates_records_clock import set_clock_offset; set_clock_offset(%d, %d)", processID, int(offset.Seconds())))
	command.Env = append(os.Environ(), "PYTHONPATH=cases:cases/01-store")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// readResponseBody returns the body of the answer to one attempt, or "".
func (c *keyedCaller) readResponseBody(key, line string) string {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.endpoint+transactionsPath, strings.NewReader(line))
	require.NoError(c.t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {key}}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // A truncated body fails the caller's check.
	return string(body)
}

// Tokens, common names and pins move, and principals are revoked, while all callers use the same few keys.
// The clock jumps three days ahead after one third of the steps, and a restart corrects it after two thirds.
func TestKeyedRequestsMatchTheModelOfMovingCredentials(t *testing.T) {
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" || os.Geteuid() != 0 {
		t.Skip("setClockOffset needs root on Linux on x86-64")
	}
	t.Parallel()
	const stepCount, unprovenMessage = 1200, "another principal has an outcome"
	ctx, random := newContext(t), rand.New(rand.NewPCG(470, 0))
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	node := c.Nodes[0]
	restartNode := func() { require.NoError(t, errors.Join(node.Kill(), node.Start(), c.WaitUntilReady(ctx))) }
	authority, _, err := pki.NewAuthority("terminals")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(config.GetNodeDirectory(c.GetConfigDirectory(), 1), "client-ca.crt"), authority.EncodeCertificates(), 0o600))
	restartNode()
	admin := connectToCluster(t, c.GetClientOptions())
	_, err = admin.Put(ctx, "text", []byte("no number"))
	require.NoError(t, err)

	var callers []*keyedCaller
	credentials := []client.Credential{{CommonName: "gate"}, {CommonName: "dock"}}
	options := addWriter(ctx, t, c, "template")
	for range 2 {
		token, credential := client.GenerateToken()
		options.Token = token
		callers, credentials = append(callers, &keyedCaller{wireClient: newWireClient(ctx, t, options, node), credentials: []client.Credential{credential}}), append(credentials, credential)
	}
	for _, commonName := range []string{"gate", "gate", "dock"} {
		pair, err := authority.IssueClientCertificate(commonName, 30*24*time.Hour)
		require.NoError(t, err)
		certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
		require.NoError(t, err)
		directory := t.TempDir()
		require.NoError(t, writeCertificateFiles(directory, readFileContent(t, filepath.Join(c.AdminDirectory, client.AuthorityFileName)), pair.Certificate, pair.Key))
		options, err := client.LoadCredentials(directory)
		require.NoError(t, err)
		pin := client.NewCertificateCredential(certificate.Leaf)
		callers, credentials = append(callers, &keyedCaller{wireClient: newWireClient(ctx, t, options, node), credentials: []client.Credential{pin, {CommonName: commonName}}}), append(credentials, pin)
	}

	model := keyModel{holders: map[client.Credential]string{}, outcomes: map[[2]string]keyedOutcome{}, constantTimeStep: stepCount * 2 / 3}
	names := []string{"holder0", "holder1", "holder2", "holder3"}
	// changePrincipal applies change to model.holders, and writes the record of name, which change must be limited to.
	changePrincipal := func(step int, name string, isRevoked bool, change func()) {
		var previousNames []string
		for _, caller := range callers {
			previousNames = append(previousNames, model.resolvePrincipal(caller))
		}
		change()
		for index, caller := range callers {
			if previous := previousNames[index]; previous != "" && previous != model.resolvePrincipal(caller) {
				caller.losses = append(caller.losses, principalLoss{previous, step})
			}
		}
		principal, _ := admin.GetPrincipal(ctx, name) // It does not exist at first.
		_, unused := client.GenerateToken()
		principal.Name, principal.Grants = name, []client.Grant{{Rights: []client.Right{client.RightRead, client.RightWrite}}}
		principal.Credentials = append(slices.DeleteFunc(slices.Clone(credentials), func(credential client.Credential) bool { return model.holders[credential] != name }), unused)
		if isRevoked {
			_, err = admin.RevokePrincipal(ctx, name)
		} else {
			_, err = admin.PutPrincipal(ctx, principal)
		}
		require.NoError(t, err, "change of %s at step %d", name, step)
	}
	for _, name := range names {
		changePrincipal(0, name, false, func() {})
	}

	lines, sum, kindCounts := []string{formatAddition("count", ""), formatAddition("text", "")}, 0, map[string]int{}
	for step := range stepCount {
		switch step {
		case stepCount / 3:
			setClockOffset(t, node, 72*time.Hour)
			waitUntil(ctx, t, "the node's time has jumped", func() bool {
				_, err := admin.Put(ctx, "padding", nil)
				require.NoError(t, err)
				history, err := admin.GetHistory(ctx, "padding", client.HistoryOptions{Limit: 1})
				return err == nil && time.Until(history.Entries[0].Time) > 71*time.Hour
			})
		case model.constantTimeStep:
			_, err = admin.Put(ctx, "padding", nil)
			require.NoError(t, err)
			restartNode()
		}
		switch action, slot := random.IntN(40), random.IntN(len(names)); {
		case action == 0:
			changePrincipal(step, names[slot], true, func() {
				for credential, holder := range model.holders {
					if holder == names[slot] {
						delete(model.holders, credential)
					}
				}
			})
			names[slot] = fmt.Sprint("successor", step)
			changePrincipal(step, names[slot], false, func() {})
			continue
		case action < 9:
			credential := credentials[random.IntN(len(credentials))]
			if holder := model.holders[credential]; holder != "" {
				changePrincipal(step, holder, false, func() { delete(model.holders, credential) })
			}
			if action > 2 {
				changePrincipal(step, names[slot], false, func() { model.holders[credential] = names[slot] })
			}
			continue
		}
		caller, keyNumber := callers[random.IntN(len(callers))], step/20+random.IntN(3)
		// Most requests with one key have the same content.
		key, line := fmt.Sprint("key", keyNumber), lines[(keyNumber+random.IntN(8)/7)%len(lines)]
		name := model.resolvePrincipal(caller)
		if name == "" {
			continue
		}
		kind, expected := model.predictAnswer(caller, key, line)
		kindCounts[kind]++
		var body string
		waitUntil(ctx, t, "the request is answered", func() bool {
			body = caller.readResponseBody(key, line)
			isTransient := slices.ContainsFunc([]string{`"unavailable"`, `"timeout"`, `"quorum_lost"`, `"overloaded"`}, func(code string) bool { return strings.Contains(body, code) })
			return body != "" && (!isTransient || strings.Contains(body, unprovenMessage))
		})
		var actual wireResult
		require.NoError(t, json.Unmarshal([]byte(body), &actual), "answer at step %d", step)
		switch {
		case kind == "unknown":
			require.Contains(t, body, unprovenMessage, "answer to a request with an unproven outcome at step %d", step)
			require.Equal(t, "unknown", actual.Outcome, "outcome at step %d", step)
			continue
		case kind == "retry":
			require.Equal(t, expected, actual, "result of a retry at step %d", step)
			continue
		case kind == "conflict":
			require.Equal(t, "request_conflict", actual.Error.Code, "code of other content at step %d", step)
			continue
		case line == lines[0]:
			sum++
			require.Equal(t, fmt.Sprint(sum), actual.Sums["count"], "result of a first attempt at step %d: %+v", step, actual)
		default:
			require.Equal(t, "not_an_integer", actual.Error.Code, "result of a first attempt at step %d", step)
		}
		model.outcomes[[2]string{name, key}] = keyedOutcome{line, actual, step}
	}
	require.Len(t, kindCounts, 4, "kinds of answer: %v", kindCounts)
	t.Log(kindCounts)
}
