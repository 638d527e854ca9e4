package client

import (
	"cmp"
	"context"
)

// asOfRequestKeyCount keeps the search for the keys of one request well within AttemptTimeout.
const asOfRequestKeyCount = 1000

// GetManyAsOf returns those of keys that existed once the transaction id had applied.
// It takes any number of keys, because all its requests read that one version.
func (c *Client) GetManyAsOf(ctx context.Context, keys []string, id TransactionID) (Page, error) {
	result := Page{ReadAt: id}
	for start := 0; start == 0 || start < len(keys); start += asOfRequestKeyCount {
		page, failure := c.readKeys(ctx, keys[start:min(start+asOfRequestKeyCount, len(keys))], "?as_of="+id.String(), classBulk, nil)
		if failure = cmp.Or(failure, checkReadAt(page.ReadAt, id)); failure != nil {
			return Page{}, failure
		}
		result.Items = append(result.Items, page.Items...)
	}
	return result, nil
}

func checkReadAt(readAt, asOf TransactionID) *Error {
	if readAt != asOf {
		return newError(ErrInvalidResponse, "response has read_at=%s, expected as_of=%s", readAt, asOf)
	}
	return nil
}
