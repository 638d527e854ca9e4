//go:build process

package tests

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
)

// curlUser follows docs/reference/api.md with curl alone, and picks a node at random for each attempt.
type curlUser struct {
	*securedCluster
	credentialArguments []string
}

// curlBody holds the fields of every response that the test reads.
type curlBody struct {
	TransactionID string `json:"transaction_id"`
	Value         string
	Principal     string
	Items         []curlBody
}

// sendOnce returns status 0 if there was no response, and whatever arrived of the body.
func (u curlUser) sendOnce(path string, arguments ...string) (status int, body string) {
	common := []string{"-q", "--silent", "--noproxy", "*", "--cacert", filepath.Join(u.AdminDirectory, "ca.crt"), "--write-out", "%{http_code}"}
	url := u.Nodes[rand.IntN(len(u.Nodes))].Endpoint + path
	output, _ := exec.CommandContext(u.ctx, "curl", slices.Concat(common, u.credentialArguments, arguments, []string{url})...).Output()
	offset := max(len(output)-len("200"), 0)
	status, _ = strconv.Atoi(string(output[offset:]))
	return status, string(output[:offset])
}

// sendUntilFinal repeats a request after the failures that the manual lists, and checks the final status.
func (u curlUser) sendUntilFinal(expectedStatus int, path string, arguments ...string) (body curlBody) {
	for u.ctx.Err() == nil {
		status, text := u.sendOnce(path, arguments...)
		if !slices.Contains([]int{0, 408, 429, 503, 504}, status) && json.Unmarshal([]byte(text), &body) == nil {
			assert.Equal(u.t, expectedStatus, status, "%s: %s", path, text)
			break
		}
	}
	return body
}

// handOverContainer writes a key conditionally, and reads it back in every way.
func (u curlUser) handOverContainer(number int, previous curlBody) curlBody {
	const key = "container/1"
	condition, value := "If-Match: "+previous.TransactionID, fmt.Sprint("holder ", number)
	if number == 1 {
		condition = "If-None-Match: *"
	}
	written := u.sendUntilFinal(http.StatusOK, "/v1/kv/"+key, "-X", "PUT", "--data-binary", value,
		"-H", condition, "-H", "Ledger-Client-Id: gate", "-H", fmt.Sprint("Ledger-Request-Number: ", number))
	written.Value = value
	assert.Equal(u.t, written, u.sendUntilFinal(http.StatusOK, "/v1/kv/"+key))
	assert.Equal(u.t, []curlBody{{TransactionID: written.TransactionID, Value: value, Principal: "clerk"}},
		u.sendUntilFinal(http.StatusOK, "/v1/history/"+key+"?limit=1").Items)
	if number > 1 {
		assert.Equal(u.t, previous, u.sendUntilFinal(http.StatusOK, "/v1/kv/"+key+"?as_of="+previous.TransactionID))
	}
	return written
}

// streamLines resumes from the first line that did not commit, and returns the IDs.
func (u curlUser) streamLines(firstNumber, lineCount int) (ids []string) {
	for len(ids) < lineCount && u.ctx.Err() == nil {
		var lines strings.Builder
		for number := firstNumber + len(ids); number < firstNumber+lineCount; number++ {
			fmt.Fprintf(&lines, `{"client_id":"crane","request_number":%d,"writes":[{"key":"container/2","value":""},{"key":"event/%[1]d","value":""}]}`+"\n", number)
		}
		_, text := u.sendOnce("/v1/transactions/stream", "--data-binary", lines.String())
		for line := range strings.Lines(text) {
			var result curlBody
			if json.Unmarshal([]byte(line), &result) != nil || result.TransactionID == "" {
				break
			}
			ids = append(ids, result.TransactionID)
		}
	}
	return ids
}

// watchBriefly returns the transactions of one connection, and the ID to resume from.
func (u curlUser) watchBriefly(lastID string) (ids []string, resumeID string) {
	status, text := u.sendOnce("/v1/watch?prefix=container/", "--no-buffer", "--max-time", "0.7", "-H", "Last-Event-ID: "+lastID)
	for events := strings.Split(text, "\n\n"); status == http.StatusOK && len(events) > 1; events = events[1:] {
		if _, err := fmt.Sscanf(events[0], "id: %s", &lastID); err == nil && !strings.Contains(events[0], "event: progress") {
			assert.NotContains(u.t, events[0], "event/", "the clerk may not read these keys")
			ids = append(ids, lastID)
		}
	}
	return ids, lastID
}

func (u curlUser) issueAndRevokePrincipal(name string) {
	token, credential := client.GenerateToken()
	holder := curlUser{u.securedCluster, []string{"--oauth2-bearer", token}}
	u.sendUntilFinal(http.StatusOK, "/v1/principals/"+name, "-X", "PUT", "-H", "Content-Type: application/json", "-d",
		fmt.Sprintf(`{"grants":[{"prefix":"visit/","rights":["read","write"]}],"credentials":[{"token_sha256":%q}]}`, credential.TokenSHA256))
	holder.sendUntilFinal(http.StatusOK, "/v1/kv/visit/1", "-X", "PUT", "-d", name)
	holder.sendUntilFinal(http.StatusForbidden, "/v1/kv/container/1")
	u.sendUntilFinal(http.StatusOK, "/v1/principals/"+name, "-X", "DELETE")
	holder.sendUntilFinal(http.StatusUnauthorized, "/v1/kv/visit/1", "-X", "PUT", "-d", "late")
	holder.sendUntilFinal(http.StatusUnauthorized, "/v1/kv/visit/1")
}

func TestCurlWorksWhileLeadersAreKilled(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	t.Parallel()
	const killCount, streamLineCount = 4, 50
	c := startSecuredCluster(t)
	directory := c.addPrincipal("clerk", "--grant", "read,write:container/", "--grant", "write:event/", "--certificate")
	clerk := curlUser{c, []string{"--cert", filepath.Join(directory, "client.crt"), "--key", filepath.Join(directory, "client.key")}}
	admin := curlUser{c, []string{"--oauth2-bearer", c.GetClientOptions().Token}}

	var workers sync.WaitGroup
	var isStopping atomic.Bool
	var handoverCount atomic.Int64
	stopWorkers := func() {
		isStopping.Store(true)
		workers.Wait()
	}
	defer stopWorkers()
	repeatStep := func(step func(number int)) {
		workers.Go(func() {
			for number := 1; !isStopping.Load(); number++ {
				step(number)
			}
		})
	}
	var lastHandover curlBody
	var handoverIDs, streamedIDs, watchedIDs []string
	resumeID := "1.1"
	continueWatch := func(int) {
		var ids []string
		ids, resumeID = clerk.watchBriefly(resumeID)
		watchedIDs = append(watchedIDs, ids...)
	}
	repeatStep(continueWatch)
	repeatStep(func(number int) { admin.issueAndRevokePrincipal(fmt.Sprint("visitor-", number)) })
	repeatStep(func(int) {
		streamedIDs = append(streamedIDs, clerk.streamLines(len(streamedIDs)+1, streamLineCount)...)
	})
	repeatStep(func(number int) {
		lastHandover = clerk.handOverContainer(number, lastHandover)
		handoverIDs = append(handoverIDs, lastHandover.TransactionID)
		handoverCount.Add(1)
	})
	for range killCount {
		previousCount := handoverCount.Load()
		waitUntil(c.ctx, t, "handovers commit", func() bool { return handoverCount.Load() > previousCount+1 })
		leader, err := c.WaitForLeader(c.ctx)
		require.NoError(t, err)
		require.NoError(t, leader.Kill())
		require.NoError(t, leader.Start())
		require.NoError(t, c.WaitUntilReady(c.ctx))
	}
	stopWorkers()

	finalID := clerk.handOverContainer(len(handoverIDs)+1, lastHandover).TransactionID
	waitUntil(c.ctx, t, "the watch has every write", func() bool {
		continueWatch(0)
		return slices.Contains(watchedIDs, finalID)
	})
	expectedIDs := slices.Concat(handoverIDs, streamedIDs, []string{finalID})
	slices.SortFunc(expectedIDs, func(a, b string) int { return parseVersion(a) - parseVersion(b) })
	require.Equal(t, expectedIDs, watchedIDs)
	require.True(t, slices.IsSortedFunc(streamedIDs, func(a, b string) int { return parseVersion(a) - parseVersion(b) }))

	// The clerk cannot read events, but is their author.
	clerk.sendUntilFinal(http.StatusOK, "/v1/transactions/"+streamedIDs[0]+"/receipt")
	clerk.sendUntilFinal(http.StatusForbidden, "/v1/transactions/1.1/receipt")
	var receipt string
	waitUntil(c.ctx, t, "a node gives the receipt", func() bool {
		status, body := clerk.sendOnce("/v1/transactions/" + handoverIDs[0] + "/receipt")
		receipt = body
		return status == http.StatusOK
	})
	require.Contains(t, runWithInput(c.ctx, t, 0, strings.NewReader(receipt), "receipt", "verify", "-", "--trust", c.TrustPath), "holder 1")
	t.Logf("%d handovers, %d streamed lines", len(handoverIDs), len(streamedIDs))
}

func parseVersion(id string) int {
	_, text, _ := strings.Cut(id, ".")
	version, _ := strconv.Atoi(text) // An invalid ID fails the comparison of the lists.
	return version
}
