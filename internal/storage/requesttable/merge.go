package requesttable

import "encoding/binary"

// PageMerger joins each client's pages into one row, which does not depend on
// the flush points that wrote them. It holds at most two clients in memory.
type PageMerger struct {
	// Visit receives a page key without its ordinal, and a page with every retained outcome.
	Visit  func(key, value []byte) error
	loader Loader
}

// AddPage reads one page. Pages must arrive in key order.
func (m *PageMerger) AddPage(key, value []byte) error {
	if err := m.loader.AddPage(key, value); err != nil || len(m.loader.clients) == 1 {
		return err
	}
	return m.visitFirstClient()
}

// FinishPages visits the last client. It ends the use of m.
func (m *PageMerger) FinishPages() error {
	if len(m.loader.clients) == 0 {
		return nil
	}
	m.loader.finishClient()
	return m.visitFirstClient()
}

func (m *PageMerger) visitFirstClient() error {
	first := m.loader.clients[0]
	m.loader.clients = m.loader.clients[1:]
	merged := page{expiredThrough: first.expiredThrough, activity: first.activity, activeTime: first.activeTime, entries: first.getEntries()}
	key := encodePageKey(first.name, 0)
	return m.Visit(key[:len(key)-ordinalBytes], merged.encodeValue())
}

// AppendPageKey appends the key under which a row of a PageMerger is stored at flush ordinal.
func AppendPageKey(buffer, rowKey []byte, ordinal uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, rowKey...), ordinal)
}
