package client

import (
	"context"
	"net/url"
	"strings"

	"hubbard.example/ledgerkv/ledger"
)

// Consistency selects the guarantee of a read. Of several, the last applies.
type Consistency int

const (
	// Linearizable, the default, includes every write that committed before the read began.
	Linearizable Consistency = iota
	// Session includes everything up to the session token. One node answers it
	// alone, even without a majority.
	Session
)

// Item is a key's committed value.
type Item struct {
	Key   string
	Value []byte
	// TransactionID is the transaction that wrote Value.
	TransactionID TransactionID
	// ReadAt is the version that was read.
	ReadAt TransactionID
}

// Page holds items that were read at one version.
type Page struct {
	Items  []Item
	ReadAt TransactionID
	// HasMore is set if a scan continues. With ScanOptions.AsOf, such a page may be empty.
	HasMore bool
	// NextStartAfter is the ScanOptions.StartAfter of the next page, if HasMore is set.
	NextStartAfter string
}

// itemBody is the JSON form of an Item.
type itemBody struct {
	Key           string        `json:"key"`
	Value         string        `json:"value"`
	ValueBase64   []byte        `json:"value_base64"`
	TransactionID TransactionID `json:"transaction_id"`
}

func (b *itemBody) convertToItem(readAt TransactionID) Item {
	item := Item{Key: b.Key, Value: b.ValueBase64, TransactionID: b.TransactionID, ReadAt: readAt}
	if item.Value == nil {
		item.Value = []byte(b.Value)
	}
	return item
}

// readBody is the JSON form of one item or of a page.
type readBody struct {
	itemBody
	Items          []itemBody    `json:"items"`
	HasMore        bool          `json:"has_more"`
	ReadAt         TransactionID `json:"read_at"`
	NextStartAfter *string       `json:"next_start_after"`
	Count          *int          `json:"count"`
}

func (b *readBody) convertToPage() Page {
	page := Page{Items: make([]Item, len(b.Items)), ReadAt: b.ReadAt, HasMore: b.HasMore}
	for index := range b.Items {
		page.Items[index] = b.Items[index].convertToItem(b.ReadAt)
	}
	return page
}

// Get returns the value of key, or ErrNotFound.
func (c *Client) Get(ctx context.Context, key string, consistency ...Consistency) (Item, error) {
	return c.readKey(ctx, key, "", classLinearizableRead, consistency)
}

// escapeKey escapes dots too, which keeps a proxy from treating the key as a relative path.
func escapeKey(key string) string {
	return strings.ReplaceAll(url.PathEscape(key), ".", "%2E")
}

func (c *Client) readKey(ctx context.Context, key, query string, class latencyClass, consistency []Consistency) (Item, error) {
	if failure := checkContentSize(len(key)); failure != nil {
		return Item{}, failure
	}
	if err := validateKey(key); err != nil {
		return Item{}, newError(ErrInvalidRequest, "%v", err)
	}
	body, failure := c.executeRead(ctx, request{target: "/v1/kv/" + escapeKey(key) + query, class: class}, consistency)
	if failure != nil {
		return Item{}, failure
	}
	if body.Key != key {
		return Item{}, newError(ErrInvalidResponse, "response has key %.64q, expected %.64q", body.Key, key)
	}
	return body.convertToItem(body.ReadAt), nil
}

// GetMany returns those of keys that exist, all at one version.
func (c *Client) GetMany(ctx context.Context, keys []string, consistency ...Consistency) (Page, error) {
	page, failure := c.readKeys(ctx, keys, "", classLinearizableRead, consistency)
	if failure != nil {
		return Page{}, failure
	}
	return page, nil
}

func (c *Client) readKeys(ctx context.Context, keys []string, query string, class latencyClass, consistency []Consistency) (Page, *Error) {
	const bulkKeyCount = 32
	r := request{target: "/v1/reads" + query, contentType: contentTypeJSON, body: []byte(`{"keys":[`), class: class}
	if len(keys) >= bulkKeyCount {
		r.class = classBulk
	}
	for index, key := range keys {
		if failure := checkContentSize(len(r.body) + len(key)); failure != nil {
			return Page{}, failure
		}
		if err := validateKey(key); err != nil {
			return Page{}, newError(ErrInvalidRequest, "keys[%d]: %v", index, err)
		}
		if index > 0 {
			r.body = append(r.body, ',')
		}
		r.body = appendString(r.body, key)
	}
	r.body = append(r.body, "]}"...)
	body, failure := c.executeRead(ctx, r, consistency)
	return body.convertToPage(), failure
}

func (c *Client) applyConsistency(r *request, consistency []Consistency) {
	if len(consistency) > 0 && consistency[len(consistency)-1] == Session {
		token, separator := c.GetSessionToken(), "?"
		if token.IsZero() {
			token = ledger.GenesisID
		}
		if strings.Contains(r.target, "?") {
			separator = "&"
		}
		r.target += separator + "consistency=session&min_transaction_id=" + token.String()
		if r.class != classBulk {
			r.class = classLocalRead
		}
	}
}

// executeRead applies the consistency level and advances the session token.
func (c *Client) executeRead(ctx context.Context, r request, consistency []Consistency) (readBody, *Error) {
	c.applyConsistency(&r, consistency)
	var body readBody
	if failure := c.fetchJSON(ctx, r, &body); failure != nil {
		c.AdvanceSessionToken(failure.ReadAt)
		return readBody{}, failure
	}
	if body.ReadAt.IsZero() {
		return readBody{}, newError(ErrInvalidResponse, "response has no read_at")
	}
	c.AdvanceSessionToken(body.ReadAt)
	return body, nil
}

// fetchJSON executes a read-only request and decodes the response into body.
func (c *Client) fetchJSON(ctx context.Context, r request, body any) *Error {
	r.deadline = c.getDeadline(ctx)
	result := c.executeRequest(ctx, r)
	if result.failure != nil {
		return result.failure
	}
	return decodeBody(result.body, body)
}
