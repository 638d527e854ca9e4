package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

const (
	statusTimeout = time.Second
	// headerSnapshot selects the snapshot of a plan.
	headerSnapshot = "Ledger-Snapshot"
)

func newClusterSource(options Options) *transfer.Cluster {
	source := transfer.NewCluster(options.Client.NewHTTPClient(transfer.MaxConcurrency+1), options.Client.ResolveEndpoints(), options.BytesPerSecond)
	source.LedgerID, source.OutageTimeout = options.Client.ResolveLedgerID(), options.OutageTimeout
	if selectSnapshot(source, archive.SelectNewest); options.SkipHistory {
		selectSnapshot(source, archive.SelectAny)
	}
	return source
}

// selectSnapshot applies to the next plans.
func selectSnapshot(source *transfer.Cluster, selection archive.SnapshotSelection) {
	source.Header.Set(headerSnapshot, string(selection))
}

// sortEndpoints prefers node preferredID, whose tables the backup has, and then any follower.
func sortEndpoints(ctx context.Context, s *transfer.Cluster, connection *client.Client, preferredID ledger.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	ranks, formerEndpoints := make([]int, len(s.Endpoints)), connection.GetEndpoints()
	var requests sync.WaitGroup
	for index, endpoint := range s.Endpoints {
		requests.Go(func() {
			switch status, err := connection.GetNodeStatus(ctx, endpoint); {
			case err != nil:
				ranks[index] = 3
			case status.NodeID == preferredID:
			case status.Role == "follower":
				ranks[index] = 1
			default:
				ranks[index] = 2
			}
		})
	}
	requests.Wait()
	// The responses may have named new members.
	for _, endpoint := range connection.GetEndpoints() {
		if !slices.Contains(formerEndpoints, endpoint) && !slices.Contains(s.Endpoints, endpoint) {
			s.Endpoints, ranks = append(s.Endpoints, endpoint), slices.Concat(ranks, []int{2})
		}
	}
	unsorted := slices.Clone(s.Endpoints)
	getRank := func(endpoint string) int { return ranks[slices.Index(unsorted, endpoint)] }
	slices.SortStableFunc(s.Endpoints, func(left, right string) int { return cmp.Compare(getRank(left), getRank(right)) })
}
