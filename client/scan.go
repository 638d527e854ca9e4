package client

import (
	"cmp"
	"context"
	"iter"
	"net/url"
	"strconv"
	"time"
	"unicode/utf8"
)

// ScanOptions selects a range of keys.
type ScanOptions struct {
	Prefix string
	// StartAfter and EndBefore, unless empty, are exclusive bounds in the order of the scan. With Reverse, StartAfter is the higher one.
	StartAfter, EndBefore string
	// Reverse selects descending key order.
	Reverse bool
	// KeysOnly leaves the Value of each item empty.
	KeysOnly bool
	// Limit is the maximum number of items of one page; 0 selects the node's default.
	Limit int
	// AsOf, unless zero, is a committed ID, such as the ReadAt of an earlier page. It
	// selects the state after that transaction, and replaces the Consistency.
	AsOf TransactionID
	// AsOfTime, unless zero, is an alternative to AsOf. It selects the state after the last transaction at or before it.
	AsOfTime time.Time
}

// Scan returns one page of items, in key order unless options.Reverse is set.
func (c *Client) Scan(ctx context.Context, options ScanOptions, consistency ...Consistency) (Page, error) {
	query := url.Values{}
	if options.KeysOnly {
		query.Set("keys_only", "true")
	}
	body, failure := c.readScanPage(ctx, &options, query, consistency)
	if failure != nil {
		return Page{}, failure
	}
	page := body.convertToPage()
	if page.HasMore {
		page.NextStartAfter = *body.NextStartAfter
	}
	return page, nil
}

// CountKeys returns the number of keys in the whole range, and the one version at which it counted
// them, which it selects as ScanAll does. It transfers no item, but the nodes read every key.
func (c *Client) CountKeys(ctx context.Context, options ScanOptions, consistency ...Consistency) (keyCount int64, readAt TransactionID, err error) {
	for {
		body, failure := c.readScanPage(ctx, &options, url.Values{"count_only": {"true"}}, consistency)
		if failure == nil && body.Count == nil {
			failure = newError(ErrInvalidResponse, "response has no count")
		}
		if failure != nil {
			return 0, TransactionID{}, failure
		}
		if keyCount += int64(*body.Count); !body.HasMore {
			return keyCount, body.ReadAt, nil
		}
		options.StartAfter, options.AsOf, options.AsOfTime = *body.NextStartAfter, body.ReadAt, time.Time{}
	}
}

// readScanPage adds options to query. A result with HasMore has a NextStartAfter.
func (c *Client) readScanPage(ctx context.Context, options *ScanOptions, query url.Values, consistency []Consistency) (body readBody, failure *Error) {
	if failure := checkContentSize(len(options.Prefix) + len(options.StartAfter) + len(options.EndBefore)); failure != nil {
		return body, failure
	}
	if !utf8.ValidString(options.Prefix) || !utf8.ValidString(options.StartAfter) || !utf8.ValidString(options.EndBefore) {
		return body, newError(ErrInvalidRequest, "prefix %.64q, start_after %.64q and end_before %.64q must be valid UTF-8", options.Prefix, options.StartAfter, options.EndBefore)
	}
	query.Set("prefix", options.Prefix)
	if options.StartAfter != "" {
		query.Set("start_after", options.StartAfter)
	}
	if options.EndBefore != "" {
		query.Set("end_before", options.EndBefore)
	}
	if options.Reverse {
		query.Set("reverse", "true")
	}
	if options.Limit != 0 {
		query.Set("limit", strconv.Itoa(options.Limit))
	}
	if failure := setIDOrTime(query, "as_of", options.AsOf, options.AsOfTime); failure != nil {
		return body, failure
	}
	if query.Has("as_of") {
		// The node then ends a slow page before the attempt is abandoned.
		query.Set("timeout", min(c.options.AttemptTimeout, c.options.Timeout).String())
		consistency = nil
	}
	body, failure = c.executeRead(ctx, request{target: "/v1/kv?" + query.Encode(), class: classBulk}, consistency)
	if failure == nil && !options.AsOf.IsZero() {
		failure = checkReadAt(body.ReadAt, options.AsOf)
	}
	if failure == nil && body.HasMore {
		failure = body.setNextStartAfter(options)
	}
	return body, failure
}

// setNextStartAfter refuses a page that would make a scan repeat keys.
func (b *readBody) setNextStartAfter(options *ScanOptions) *Error {
	lastKey, advances := options.StartAfter, b.NextStartAfter != nil
	if len(b.Items) > 0 {
		lastKey = b.Items[len(b.Items)-1].Key
		advances = options.precedesKey(options.StartAfter, lastKey)
	}
	if b.NextStartAfter = cmp.Or(b.NextStartAfter, &lastKey); !advances || options.precedesKey(*b.NextStartAfter, lastKey) {
		return newError(ErrInvalidResponse, "response has has_more=true but no key after %.64q", options.StartAfter)
	}
	return nil
}

// precedesKey reports whether left comes before right in the order of the scan, which starts at the empty key in both orders.
func (o *ScanOptions) precedesKey(left, right string) bool {
	if o.Reverse && left != "" && right != "" {
		return left > right
	}
	return left < right
}

// ScanAll iterates over the whole range at one version, page by page, and ends after
// an error. That version is options.AsOf, or else the version of the first page.
// Without options.Limit, pages grow from 100 items to about 1 MiB, as far as the link's speed allows.
func (c *Client) ScanAll(ctx context.Context, options ScanOptions, consistency ...Consistency) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for remaining := options; ; {
			startTime := time.Now()
			page, err := c.Scan(ctx, remaining, consistency...)
			duration := time.Since(startTime)
			if isGrownPageTimeout(err, options.Limit, remaining.Limit) {
				remaining.Limit = defaultPageLimit
				continue
			} else if err != nil {
				yield(Item{}, err)
				return
			}
			contentBytes := 0
			for _, item := range page.Items {
				contentBytes += len(item.Key) + len(item.Value)
				if !yield(item, nil) {
					return
				}
			}
			if !page.HasMore {
				return
			}
			remaining.StartAfter, remaining.AsOf, remaining.AsOfTime = page.NextStartAfter, page.ReadAt, time.Time{}
			if options.Limit == 0 && len(page.Items) > 0 {
				remaining.Limit = c.options.computeNextPageLimit(len(page.Items), contentBytes, duration)
			}
		}
	}
}
