package peerset

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// UnusedAuthoritiesPath answers with cluster.Status.UnusedAuthorities, in JSON.
	UnusedAuthoritiesPath     = "/unused-authorities"
	unusedAuthoritiesTimeout  = 2 * time.Second
	maxUnusedAuthoritiesBytes = 1 << 20
)

// FetchUnusedAuthorities asks every other member. It omits one that does not answer, as releases up to 0.3.0 never do.
func (s *Set) FetchUnusedAuthorities(ctx context.Context) map[ledger.NodeID][]string {
	ctx, cancel := context.WithTimeout(ctx, unusedAuthoritiesTimeout)
	defer cancel()
	subjectsByID := map[ledger.NodeID][]string{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, node := range s.List() {
		queries.Go(func() {
			response, err := s.Transport.Get(ctx, node.ID, UnusedAuthoritiesPath, nil)
			if err != nil {
				return
			}
			defer response.Body.Close()
			var subjects []string
			if response.StatusCode == http.StatusOK && json.NewDecoder(io.LimitReader(response.Body, maxUnusedAuthoritiesBytes)).Decode(&subjects) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				subjectsByID[node.ID] = subjects
			}
		})
	}
	queries.Wait()
	return subjectsByID
}
