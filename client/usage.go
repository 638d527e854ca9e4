package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"

	"hubbard.example/ledgerkv/ledger"
)

const (
	defaultUsageLimit = 10
	maxUsageLimit     = 1000
	// Each node returns nodeUsageFactor times the requested rows, since a row at the top of the sum may be lower on one node.
	nodeUsageFactor = 10
)

// UsageMetric is the column by which rows are selected and ordered.
type UsageMetric string

// The metrics.
const (
	UsageRequests UsageMetric = "requests"
	UsageRefusals UsageMetric = "refusals"
	UsageBytes    UsageMetric = "bytes"
)

// UsageOptions selects the rows of a Usage. The defaults are UsageRequests and 10 rows; the limit is 1,000.
type UsageOptions struct {
	By    UsageMetric
	Limit int
}

// UsageRow is the counts of a principal or of a key. None is above the true count.
type UsageRow struct {
	Name     string `json:"name"`
	Requests int64  `json:"requests"`
	Refusals int64  `json:"refusals"`
	Bytes    int64  `json:"bytes"`
}

func (r *UsageRow) getCount(metric UsageMetric) int64 {
	switch metric {
	case UsageRefusals:
		return r.Refusals
	case UsageBytes:
		return r.Bytes
	default:
		return r.Requests
	}
}

// Usage is the busiest principals and keys of the last WindowSeconds, which is at most 60.
type Usage struct {
	WindowSeconds float64    `json:"window_seconds"`
	Principals    []UsageRow `json:"principals"`
	Keys          []UsageRow `json:"keys"`
	// MissingNodeIDs lists the members that did not answer, and whose requests the rows lack.
	MissingNodeIDs []ledger.NodeID `json:"missing_node_ids"`
}

type nodeUsage struct {
	Usage
	NodeID ledger.NodeID `json:"node_id"`
}

// GetUsage asks every member, and adds up the rows that the caller may see. It fails only if no node answers.
func (c *Client) GetUsage(ctx context.Context, options UsageOptions) (Usage, error) {
	options.By, options.Limit = cmp.Or(options.By, UsageRequests), cmp.Or(options.Limit, defaultUsageLimit)
	if options.Limit < 0 || options.Limit > maxUsageLimit {
		return Usage{}, newError(ErrInvalidRequest, "limit is %d, expected 1 to %d", options.Limit, maxUsageLimit)
	}
	ctx, cancel := context.WithDeadline(ctx, c.getDeadline(ctx))
	defer cancel()
	status, err := c.GetStatus(ctx)
	if err != nil {
		return Usage{}, err
	}
	// The members' own addresses cover an incomplete list of endpoints, and the endpoints cover addresses that this host cannot reach.
	endpoints := c.GetEndpoints()
	scheme, _, _ := strings.Cut(endpoints[0], "://")
	for _, member := range status.Members {
		endpoints = append(endpoints, scheme+"://"+member.ClientAddress)
	}
	path := fmt.Sprintf("/v1/usage?by=%s&limit=%d", url.QueryEscape(string(options.By)), nodeUsageFactor*options.Limit)
	reports, err := c.fetchNodeUsage(ctx, slices.Compact(slices.Sorted(slices.Values(endpoints))), path)
	if len(reports) == 0 {
		return Usage{}, err
	}
	var total Usage
	for _, report := range reports {
		total.WindowSeconds = max(total.WindowSeconds, report.WindowSeconds)
		total.Principals, total.Keys = append(total.Principals, report.Principals...), append(total.Keys, report.Keys...)
	}
	total.Principals, total.Keys, total.MissingNodeIDs = sumUsageRows(total.Principals, options), sumUsageRows(total.Keys, options), []ledger.NodeID{}
	for _, member := range status.Members {
		if _, hasAnswered := reports[member.ID]; !hasAnswered {
			total.MissingNodeIDs = append(total.MissingNodeIDs, member.ID)
		}
	}
	return total, nil
}

// fetchNodeUsage has one report for a node that answers at several endpoints. err is one failure, preferably a final one.
func (c *Client) fetchNodeUsage(ctx context.Context, endpoints []string, path string) (reports map[ledger.NodeID]Usage, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.AttemptTimeout)
	defer cancel()
	results, failures := make([]nodeUsage, len(endpoints)), make([]error, len(endpoints))
	var requests sync.WaitGroup
	for index, endpointURL := range endpoints {
		requests.Go(func() { failures[index] = c.fetchFromNode(ctx, endpointURL, path, &results[index], &NodeStatus{}) })
	}
	requests.Wait()
	reports = map[ledger.NodeID]Usage{}
	for index, result := range results {
		if failure, _ := errors.AsType[*Error](failures[index]); failure == nil {
			reports[result.NodeID] = result.Usage
		} else if err == nil || !failure.Code.isRetryable() {
			err = failure
		}
	}
	return reports, err
}

func sumUsageRows(rows []UsageRow, options UsageOptions) []UsageRow {
	sums := map[string]UsageRow{}
	for _, row := range rows {
		sum := sums[row.Name]
		sums[row.Name] = UsageRow{Name: row.Name, Requests: sum.Requests + row.Requests, Refusals: sum.Refusals + row.Refusals, Bytes: sum.Bytes + row.Bytes}
	}
	rows = slices.AppendSeq([]UsageRow{}, maps.Values(sums))
	slices.SortFunc(rows, func(left, right UsageRow) int {
		return cmp.Or(cmp.Compare(right.getCount(options.By), left.getCount(options.By)), strings.Compare(left.Name, right.Name))
	})
	return rows[:min(len(rows), options.Limit)]
}
