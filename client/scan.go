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
	Prefix     string
	StartAfter string
	// Limit is the maximum number of items of one page; 0 selects the node's default.
	Limit int
	// AsOf, unless zero, is a committed ID, such as the ReadAt of an earlier page. It
	// selects the state after that transaction, and replaces the Consistency.
	AsOf TransactionID
	// AsOfTime, unless zero, is an alternative to AsOf. It selects the state after the last transaction at or before it.
	AsOfTime time.Time
}

// Scan returns one page of items in key order.
func (c *Client) Scan(ctx context.Context, options ScanOptions, consistency ...Consistency) (Page, error) {
	if failure := checkContentSize(len(options.Prefix) + len(options.StartAfter)); failure != nil {
		return Page{}, failure
	}
	if !utf8.ValidString(options.Prefix) || !utf8.ValidString(options.StartAfter) {
		return Page{}, newError(ErrInvalidRequest, "prefix %.64q and start_after %.64q must be valid UTF-8", options.Prefix, options.StartAfter)
	}
	query := url.Values{"prefix": {options.Prefix}}
	if options.StartAfter != "" {
		query.Set("start_after", options.StartAfter)
	}
	if options.Limit != 0 {
		query.Set("limit", strconv.Itoa(options.Limit))
	}
	if failure := setIDOrTime(query, "as_of", options.AsOf, options.AsOfTime); failure != nil {
		return Page{}, failure
	}
	if query.Has("as_of") {
		// The node then ends a slow page before the attempt is abandoned.
		query.Set("timeout", min(c.options.AttemptTimeout, c.options.Timeout).String())
		consistency = nil
	}
	body, failure := c.executeRead(ctx, request{target: "/v1/kv?" + query.Encode(), class: classBulk}, consistency)
	page := body.convertToPage()
	if failure == nil && !options.AsOf.IsZero() {
		failure = checkReadAt(page.ReadAt, options.AsOf)
	}
	if failure == nil && page.HasMore {
		page.NextStartAfter, failure = body.getNextStartAfter(options.StartAfter)
	}
	if failure != nil {
		return Page{}, failure
	}
	return page, nil
}

// getNextStartAfter refuses a page that would make a scan repeat keys.
func (b *readBody) getNextStartAfter(startAfter string) (string, *Error) {
	lastKey, advances := startAfter, b.NextStartAfter != nil
	if len(b.Items) > 0 {
		lastKey = b.Items[len(b.Items)-1].Key
		advances = lastKey > startAfter
	}
	next := *cmp.Or(b.NextStartAfter, &lastKey)
	if !advances || next < lastKey {
		return "", newError(ErrInvalidResponse, "response has has_more=true but no key after %.64q", startAfter)
	}
	return next, nil
}

// ScanAll iterates over the whole range at one version, page by page, and ends after
// an error. That version is options.AsOf, or else the version of the first page.
// Without options.Limit, pages grow from 100 items to about 1 MiB.
func (c *Client) ScanAll(ctx context.Context, options ScanOptions, consistency ...Consistency) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for remaining := options; ; {
			page, err := c.Scan(ctx, remaining, consistency...)
			if err != nil {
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
				remaining.Limit = computeNextPageLimit(len(page.Items), contentBytes)
			}
		}
	}
}
